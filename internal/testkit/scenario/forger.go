package scenario

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// forger signs with the keys of a validator set. With an honest validator's key it signs only what
// that validator signs itself.
type forger struct {
	chainID    types.Hash
	validators *types.ValidatorSet
	keys       []*crypto.BLSPrivateKey
}

func newForger(cluster *devnet.Devnet) (*forger, error) {
	f := &forger{chainID: cluster.Genesis.GetChainID(), validators: cluster.Genesis.Validators}
	for _, validator := range f.validators.GetValidators() {
		home, err := config.LoadHome(cluster.GetHomeDirectory(validator.Name))
		if err != nil {
			return nil, err
		}
		f.keys = append(f.keys, home.ValidatorKey)
	}
	return f, nil
}

// sign returns statement with the aggregate of signers.
func (f *forger) sign(statement types.Statement, signers ...int) types.SignedStatement {
	return f.aggregate(statement, f.signEach(statement, signers), signers)
}

// signEach returns the signatures of signers, at their indexes.
func (f *forger) signEach(statement types.Statement, signers []int) []crypto.BLSSignature {
	signatures, message := make([]crypto.BLSSignature, len(f.keys)), statement.GetSigningBytes(f.chainID)
	var workers errgroup.Group
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/4)) // The validators need the other cores.
	for _, index := range signers {
		workers.Go(func() error {
			signatures[index] = f.keys[index].Sign(message)
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	return signatures
}

// aggregate combines the entries of signers from the result of signEach.
func (f *forger) aggregate(statement types.Statement, signatures []crypto.BLSSignature, signers []int) types.SignedStatement {
	var selected []crypto.BLSSignature
	for _, index := range signers {
		selected = append(selected, signatures[index])
	}
	sum, err := crypto.AggregateBLS(selected)
	if err != nil {
		panic("aggregate the forger's own signatures: " + err.Error())
	}
	return types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: types.NewBitmap(len(f.keys), signers...), Signature: sum}}
}

// forgeCommit returns a copy of proof whose header alter has changed and signers have precommitted.
func (f *forger) forgeCommit(proof *verify.ProofFile, signers []int, alter func(*types.Header)) *verify.ProofFile {
	forged := *proof
	forged.Parent = nil
	alter(&forged.Header)
	forged.Commit = f.sign(forged.Header.GetStatement(types.Precommit, proof.Commit.Round), signers...).GetCertificate()
	return &forged
}

// withValue returns statement with a value that no block has. Different numbers give different values.
func withValue(statement types.Statement, number int) types.Statement {
	statement.ValueHash = crypto.HashBytes(fmt.Appendf(nil, "forged value %d", number))
	return statement
}
