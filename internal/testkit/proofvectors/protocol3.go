package proofvectors

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// addProtocol3Cases adds the cases of a version 3 genesis. Protocol 3 changes no other format that a verifier reads.
func (g *generator) addProtocol3Cases() {
	const genesisName = "genesis-3.json"
	founded := newPaymentChain(proofchain.NewWithProtocol(types.Protocol3, newParameters(), genesisPowers...))
	g.files[genesisName] = verify.EncodeFile(founded.Genesis)
	commit := founded.NewCommitFile(1).Encode()
	g.addData(verify.Valid, genesisName, "protocol-3-commit", "Height 1 of a chain that starts at protocol 3 has a version 2 context.", commit)
	g.addData(verify.Valid, genesisName, "protocol-3-receipt", "A receipt of that chain after two epochs.", founded.NewReceiptFile(2*epochLength+1, 0).Encode())
	g.addData(verify.Untrusted, Protocol2GenesisName, "version-3-genesis-has-another-chain-id", "The two genesis files differ only in their version.", commit)
}
