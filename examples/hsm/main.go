// Command hsm pays with a key that never leaves a PKCS #11 token. run.sh shows its use with SoftHSM.
//
//	hsm generate          creates the key, and prints its public key
//	hsm pay CLIENT_CONFIG signs a credential, a transfer and an action with it
//
// It reads PKCS11_MODULE, PKCS11_TOKEN and PKCS11_PIN from the environment.
package main

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	firmName = "firm00"
	keyLabel = "zuvaro-submit"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(arguments []string) error {
	isGenerate := len(arguments) == 1 && arguments[0] == "generate"
	if !isGenerate && (len(arguments) != 2 || arguments[0] != "pay") {
		return errors.New("usage: hsm generate | hsm pay CLIENT_CONFIG")
	}
	token, err := openToken(os.Getenv("PKCS11_MODULE"), os.Getenv("PKCS11_TOKEN"), os.Getenv("PKCS11_PIN"))
	if err == nil && isGenerate {
		err = token.generateKey(keyLabel)
	}
	if err != nil {
		return err
	}
	key, err := token.findKey(keyLabel)
	if err != nil {
		return err
	}
	if isGenerate {
		_, err := fmt.Fprintf(os.Stdout, "%x\n", key.publicKey)
		return err
	}
	return payWithKey(context.Background(), arguments[1], key)
}

func payWithKey(ctx context.Context, configPath string, key crypto.Signer) error {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return err
	}
	config.Keys = []client.FirmKey{{Firm: firmName, Signer: key}}
	c, err := client.New(config, client.Options{Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer c.Close()

	account, err := c.GetAccount(ctx, 101)
	if err != nil {
		return err
	}
	transfer := types.Transfer{Debit: 101, Credit: 201, Amount: 125_00, Asset: account.Asset, Reference: "hsm-1"}
	results, err := c.Settle(ctx, client.Transfer{Firm: firmName, Transfer: transfer})
	if err != nil {
		return err
	}
	opening, err := c.ExecuteAction(ctx, firmName, "hsm-2", &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 190, Asset: account.Asset}}})
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stdout, "transfer: %s\naction: %s\n", results[0].Status, opening.Status)
	return errors.Join(results[0].Err, opening.Err)
}
