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
	rotation, isRotation := value.(*action.RotateValidator)
	if !isRotation || r.command.Flag(changeKeyAndAddressFlag).Value.String() == "true" {
		return nil
	}
	response, err := r.client.GetConsortium(r.command.Context())
	if err != nil {
		return err
	}
	return checkRotation(&rotation.Validator, response.GetConsortium())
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
