package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// environment is what all components share: the protocol's state, the configuration and the output.
type environment struct {
	protocolState
	config  Config
	effects []Effect
	// peersByPower lists the view's validators by descending power, then those that are about to join.
	peersByPower []transport.PeerID
	distrust     distrustList
	dispatcher   dispatcher
}

// dispatcher is a component's only reference to the machine, for an input that does not come from the caller:
// a deferred message, or the result of a background check.
type dispatcher interface {
	dispatchMessage(peer transport.PeerID, message Message)
	applyRules()
}

// TakeEffects returns and clears the effects of the calls so far.
func (e *environment) TakeEffects() []Effect {
	effects := e.effects
	e.effects = nil
	return effects
}

func (e *environment) emitEffect(effect Effect) { e.effects = append(e.effects, effect) }

func (e *environment) getNow() time.Duration { return e.config.Clock.GetMonotonicTime() }

func (e *environment) findSelf(validators *types.ValidatorSet) int {
	if e.config.Signer != nil {
		return e.config.Signer.FindSelf(validators)
	}
	return -1
}
