// This program prints two conflicting prevotes of one validator of a running devnet. The upgrade checks in .ci build it
// inside the source tree of an earlier release.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	devnetDirectory, name := os.Args[1], os.Args[2]
	home := requireValue(config.LoadHome(filepath.Join(devnetDirectory, "nodes", name)))
	sdk := requireValue(client.New(requireValue(client.LoadConfig(filepath.Join(devnetDirectory, "client.toml"))), client.Options{}))
	commit := requireValue(sdk.GetCommitProof(context.Background(), 0))
	index, _ := home.Genesis.Validators.FindNodeKey(home.NodeKey.GetPublicKey())
	var votes []types.SignedStatement
	for value := range byte(2) {
		statement := commit.Header.GetStatement(types.Prevote, 0)
		statement.ValueHash = types.Hash{value}
		votes = append(votes, types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{
			Signers:   types.NewBitmap(home.Genesis.Validators.GetCount(), index),
			Signature: home.ValidatorKey.Sign(statement.GetSigningBytes(home.Genesis.GetChainID())),
		}})
	}
	requireValue(os.Stdout.Write(requireValue(json.Marshal(votes))))
}
