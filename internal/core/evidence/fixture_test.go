package evidence

import (
	"strconv"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// testChain is a registry with the views of a chain. The package checks no signature, so there is none.
type testChain struct {
	t          testing.TB
	registry   *Registry
	parameters types.Parameters
	protocol   types.ProtocolVersion
	height     types.Height
	parentTime types.Time
	// sets[e] is the set of epoch e; the last one goes on.
	sets     []*types.ValidatorSet
	prunedAt map[*Pool]types.Height
}

func getKey(number int) crypto.BLSPublicKey { return crypto.BLSPublicKey{1, byte(number)} }

// newSet returns validators of power 1 with the keys of numbers.
func newSet(t testing.TB, numbers ...int) *types.ValidatorSet {
	var validators []types.Validator
	for _, number := range numbers {
		name := "v" + strconv.Itoa(number)
		validators = append(validators, types.Validator{Name: name, Firm: name, Power: 1, PublicKey: getKey(number), NodeKey: crypto.Ed25519PublicKey{byte(number)}})
	}
	set, err := types.NewValidatorSet(validators)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func listNumbers(count int) (numbers []int) {
	for number := range count {
		numbers = append(numbers, number)
	}
	return numbers
}

func newTestChain(t testing.TB, validatorCount int) *testChain {
	return &testChain{
		t: t, registry: NewRegistry(), parameters: types.NewDefaultParameters(), protocol: types.Protocol2, height: 1, parentTime: 1000, prunedAt: map[*Pool]types.Height{},
		sets: []*types.ValidatorSet{newSet(t, listNumbers(validatorCount)...)},
	}
}

func (c *testChain) getSet(height types.Height) *types.ValidatorSet {
	return c.sets[min(int(c.parameters.EpochLength.GetEpoch(height)), len(c.sets)-1)]
}

func (c *testChain) getView() *schedule.View {
	view := &schedule.View{Protocol: c.protocol, Context: types.Context{Height: c.height, ParentTime: c.parentTime}, Parameters: c.parameters, Validators: c.getSet(c.height)}
	length := c.parameters.EpochLength
	if epoch := length.GetEpoch(c.height); c.height >= length.GetCutoffHeight(epoch) {
		view.NextValidators = c.getSet(length.GetFirstHeight(epoch + 1))
	}
	return view
}

func (c *testChain) beginSection() *Section { return c.registry.BeginSection(c.getView()) }

func (c *testChain) check(list ...types.Evidence) error {
	_, _, err := c.registry.Apply(c.getView(), list)
	return err
}

// commit applies a block one second after its parent.
func (c *testChain) commit(list ...types.Evidence) []types.Offense {
	c.t.Helper()
	next, offenses, err := c.registry.Apply(c.getView(), list)
	if err != nil {
		c.t.Fatal(err)
	}
	c.registry, c.height, c.parentTime = next, c.height+1, c.parentTime+1000
	return offenses
}

func (c *testChain) advanceTo(height types.Height) {
	for c.height < height {
		c.commit()
	}
}

func newPrevote(height types.Height, round types.Round, value byte) types.Statement {
	return types.Statement{Type: types.Prevote, Height: height, Round: round, ParentTime: types.Time(height) * 1000, ValueHash: types.Hash{value}}
}

func (c *testChain) sign(statement types.Statement, signers ...int) types.EvidenceStatement {
	set := c.getSet(statement.Height)
	return types.EvidenceStatement{
		SignedStatement: types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: types.NewBitmap(set.GetCount(), signers...)}},
		ValidatorsHash:  set.GetHash(),
	}
}

func (c *testChain) newEvidence(class types.EvidenceClass, height types.Height, signers ...int) types.Evidence {
	first, second := newPrevote(height, 0, 1), newPrevote(height, 0, 2)
	switch class {
	case types.Lunatic:
		second.ContextHash[0] = 1
	case types.ForwardLunatic:
		second.Height += 2
	case types.Amnesia:
		first.Type, second.Type, second.Round = types.Precommit, types.Precommit, 1
	}
	return types.Evidence{First: c.sign(first, signers...), Second: c.sign(second, signers...)}
}

// addToPool reports whether pool took the evidence.
func (c *testChain) addToPool(pool *Pool, evidence types.Evidence) bool {
	c.t.Helper()
	section := c.beginSection()
	if c.prunedAt[pool] != c.height {
		pool.Prune(section)
		c.prunedAt[pool] = c.height
	}
	claim, err := section.Analyze(&evidence)
	if err != nil {
		c.t.Fatal(err)
	}
	return pool.Add(section, claim) != nil
}

func (c *testChain) propose(pool *Pool) []types.Evidence {
	pool.Prune(c.beginSection())
	return pool.FillSection(c.beginSection(), types.MaxBlockEvidence)
}

func (c *testChain) checkInclusion(pool *Pool, list []types.Evidence) error {
	c.t.Helper()
	section := c.beginSection()
	pool.Prune(section)
	if err := section.AddAll(list); err != nil {
		c.t.Fatal(err)
	}
	return pool.CheckInclusion(section)
}
