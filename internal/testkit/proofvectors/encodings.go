package proofvectors

import (
	"encoding/hex"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// encoding is one intermediate value of a verifier or a signer, for locating a mistake in either.
type encoding struct {
	Name  string `json:"name"`
	Value any    `json:"value,omitempty"`
	Bytes string `json:"bytes,omitempty"`
	Hash  string `json:"hash,omitempty"`
}

func newEncodings(chain *proofchain.Chain) []encoding {
	block, genesis := chain.Blocks[firstHeight-1], chain.Genesis
	header, statements := &block.Header, block.GetStatements()
	encodings := []encoding{
		{Name: "parameters of genesis.json", Bytes: hex.EncodeToString(genesis.Parameters.AppendTo(nil)), Hash: genesis.Parameters.GetHash().String()},
		{Name: "validators of genesis.json", Bytes: hex.EncodeToString(genesis.Validators.AppendTo(nil)), Hash: genesis.Validators.GetHash().String()},
		{Name: "BLS public key of the seed", Value: types.Hash(proofchain.GetValidatorSeed("v000")), Bytes: genesis.Validators.GetValidator(0).PublicKey.String()},
		{Name: "registration message of v000", Bytes: hex.EncodeToString(genesis.Validators.GetValidator(0).GetRegistrationBytes())},
		{Name: "chain id of genesis.json", Hash: chain.ID.String()},
		{"context", header.Context, hex.EncodeToString(header.Context.AppendTo(nil)), header.Context.GetHash().String()},
		{"payload", header.Payload, hex.EncodeToString(header.Payload.AppendTo(nil)), header.Payload.GetHash().String()},
		{Name: "block hash of that context and payload", Hash: header.GetHash().String()},
		{Name: "precommit message", Value: statements[0], Bytes: hex.EncodeToString(statements[0].GetSigningBytes(chain.ID))},
		{Name: "confirm message", Value: statements[1], Bytes: hex.EncodeToString(statements[1].GetSigningBytes(chain.ID))},
	}
	for _, outcome := range block.Outcomes {
		encodings = append(encodings, encoding{"outcome", outcome, hex.EncodeToString(outcome.AppendTo(nil)), outcome.GetHash().String()})
	}
	encodings = append(encodings, encoding{Name: "results root of those outcomes", Hash: block.Tree.GetRoot().String()})
	first, second := block.Outcomes[groupIndex].Transfer, block.Outcomes[groupIndex+1].Transfer
	return append(encodings,
		newBatchEncoding(chain, "signed transfer batch", types.BatchBody{Kind: types.TransferBatch, Transfers: []types.Transfer{first, second}}, 0),
		newBatchEncoding(chain, "signed group", types.BatchBody{Kind: types.GroupBatch, Transfers: []types.Transfer{first, second}, RowSigners: []uint8{0, 1}}, 0, 3),
		newBatchEncoding(chain, "signed action", types.BatchBody{Kind: types.ActionBatch, ActionReference: "mint-1", Action: []byte("action")}, 0),
	)
}

// newBatchEncoding returns body, with checked height 1, signed by firms. Its hash is the batch id.
func newBatchEncoding(chain *proofchain.Chain, name string, body types.BatchBody, firms ...types.FirmID) encoding {
	body.CheckedHeight = 1
	var keys []*crypto.Ed25519PrivateKey
	var seeds []string
	for _, firm := range firms {
		key := proofchain.GetFirmKey(firm)
		keys, seeds = append(keys, key), append(seeds, types.Hash(key.GetSeed()).String())
		body.Signers = append(body.Signers, types.Signer{Firm: firm, Key: key.GetPublicKey()})
	}
	batch, err := body.Sign(chain.ID, keys...)
	if err != nil {
		panic(err)
	}
	value := map[string]any{"checked_height": body.CheckedHeight, "signers": body.Signers, "ed25519_seeds": seeds}
	if body.Kind == types.ActionBatch {
		value["reference"], value["action"] = body.ActionReference, hex.EncodeToString(body.Action)
	} else {
		value["transfers"] = body.Transfers
	}
	return encoding{name, value, hex.EncodeToString(batch.Bytes), batch.ID.String()}
}
