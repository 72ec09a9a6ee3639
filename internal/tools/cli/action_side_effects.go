package cli

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// changeKeyAndAddressFlag is the flag of validator rotate that permits both changes in one action.
const changeKeyAndAddressFlag = "change-key-and-address"

// checkSideEffects refuses an action that the ledger would execute, but with an effect that the command does not state.
func (r *actionRun) checkSideEffects(value action.Action) error {
	var check func(*zuvarov1.Consortium, types.Height) error
	switch value := value.(type) {
	case *action.Enact:
		check = func(consortium *zuvarov1.Consortium, height types.Height) error {
			return checkStops(value.Proposal.Changes, consortium, height, r.isProtocol1)
		}
	case *action.RotateValidator:
		if r.command.Flag(changeKeyAndAddressFlag).Value.String() == "true" {
			return nil
		}
		check = func(consortium *zuvarov1.Consortium, _ types.Height) error {
			return checkRotation(&value.Validator, consortium)
		}
	default:
		return nil
	}
	response, err := r.client.GetConsortium(r.command.Context())
	if err != nil {
		return err
	}
	return check(response.GetConsortium(), types.Height(response.GetHeight()))
}

func (r *actionRun) isProtocol1() (bool, error) {
	if r.client.GetGenesis().GetContextVersion() != types.ContextVersion1 {
		return false, nil
	}
	latest, err := r.client.GetCommitProof(r.command.Context(), 0)
	return err == nil && latest.Header.Context.Version == types.ContextVersion1, err
}

// checkStops refuses changes that would end the stop of another upgrade, because the ledger holds only one stop.
func checkStops(changes action.Changes, consortium *zuvarov1.Consortium, height types.Height, isProtocol1 func() (bool, error)) error {
	scheduled := action.ScheduleStop{Height: types.Height(consortium.GetStopHeight()), Upgrade: consortium.GetStopUpgrade()}
	for _, change := range changes {
		stop, isStop := change.(*action.ScheduleStop)
		if !isStop {
			continue
		}
		if scheduled.Height > height && scheduled.Upgrade != stop.Upgrade {
			return fmt.Errorf("the stop of upgrade %q would cancel that of %q at height %d; wait for that stop, or cancel it first with --stop-for-upgrade %s=0",
				stop.Upgrade, scheduled.Upgrade, scheduled.Height, scheduled.Upgrade)
		}
		if scheduled = *stop; stop.Upgrade != types.Protocol2Upgrade || stop.Height == 0 {
			continue
		}
		if isUpgradable, err := isProtocol1(); err != nil {
			return err
		} else if !isUpgradable {
			return fmt.Errorf("the chain runs protocol 2 already, so it would not stop for %q; choose another name", stop.Upgrade)
		}
	}
	return nil
}

// checkRotation refuses a change of both the key and the address, which is how an outdated file reverts one of them.
func checkRotation(validator *types.Validator, consortium *zuvarov1.Consortium) error {
	roster := consortium.GetRoster()
	index := slices.IndexFunc(roster, func(entry *zuvarov1.RosterEntry) bool { return entry.GetName() == validator.Name })
	if index < 0 || roster[index].GetPublicKey() == validator.PublicKey.String() || roster[index].GetAddress() == validator.Address {
		return nil
	}
	return fmt.Errorf("the file changes the consensus key of %s from %.16s to %.16s, and also its address from %s to %s; correct an outdated file, or add --%s",
		validator.Name, roster[index].GetPublicKey(), validator.PublicKey, roster[index].GetAddress(), validator.Address, changeKeyAndAddressFlag)
}
