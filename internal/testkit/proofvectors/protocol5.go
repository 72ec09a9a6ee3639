package proofvectors

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// addProtocol5Cases adds the cases of a version 5 genesis. Protocol 5 changes no other format that a verifier reads.
func (g *generator) addProtocol5Cases() {
	const genesisName = "genesis-5.json"
	founded := newPaymentChain(proofchain.NewWithProtocol(types.Protocol5, newParameters(), genesisPowers...))
	g.files[genesisName] = verify.EncodeFile(founded.Genesis)
	commit := founded.NewCommitFile(1).Encode()
	g.addData(verify.Valid, genesisName, "protocol-5-commit", "Height 1 of a chain that starts at protocol 5 has a version 4 context.", commit)
	g.addData(verify.Untrusted, "genesis-4-default-work.json", "version-5-genesis-has-another-chain-id", "The two genesis files differ only in their version.", commit)
}
