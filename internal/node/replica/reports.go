package replica

import "github.com/zuvaro-exchange-union/zuvaro/types"

// The data path tells consensus two things. Neither decides a vote.

// ReportOmission makes this validator complain about the builder of a committed block that omits a bundle which it owed.
func (r *Replica) ReportOmission(header *types.Header) {
	r.postStep(func() {
		if header.Context.ValidatorsHash != r.view.Context.ValidatorsHash {
			return
		}
		builder := r.view.Validators.GetValidator(int(header.Payload.Proposer))
		r.config.Logger.Info("a committed block omits a bundle", "height", header.Context.Height, "proposer", builder.Name)
		if r.config.Hooks.OnOmission != nil {
			r.config.Hooks.OnOmission(builder.Firm)
		}
		r.machine.HandleOmission(header)
	})
}

// ReportChecking says that this node has started or stopped checking slices. That time extends the round's timers.
func (r *Replica) ReportChecking(isChecking bool) {
	r.postStep(func() { r.machine.HandleChecking(isChecking) })
}
