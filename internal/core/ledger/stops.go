package ledger

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// WithProtocol returns the directory after the block that moves the chain to protocol.
func (d *Directory) WithProtocol(protocol types.ProtocolVersion) *Directory {
	next := d.clone()
	next.Protocol = protocol
	switch protocol {
	case types.Protocol3:
		next.initializeOffenseCounts()
	case types.Protocol4:
		next.Parameters.MaxBlockWork = types.DefaultMaxBlockWork
		next.expireGroupsAtUpgrade()
	case types.Protocol5:
		for firm := range types.FirmID(len(next.Firms)) {
			next.requestReview(firm)
		}
	}
	return next.seal()
}

// WithoutOffenders returns the directory whose roster has no key with an unexpired offense, unless no other would remain.
// Only types.Protocol2 could admit such a key again, and the registry may have forgotten some of its offenses.
func (d *Directory) WithoutOffenders(offenses OffenseRegistry) *Directory {
	next := d.clone()
	if roster := filterValidators(d.Roster, func(validator *types.Validator) bool { return offenses.HasUnexpiredOffense(&validator.PublicKey) }); roster != nil {
		next.Roster = roster
	}
	return next.seal()
}

// ListReachedStops returns the stops at or below height, oldest first.
func (d *Directory) ListReachedStops(height types.Height) []action.ScheduleStop {
	return slices.DeleteFunc(append(slices.Clone(d.passedStops), d.Stop), func(stop action.ScheduleStop) bool { return stop.Height == 0 || stop.Height > height })
}

// isPassedProtocolUpgrade reports whether upgrade leads to protocol, which is at least types.Protocol3, or to an earlier one.
// The name of a later protocol must stay acceptable, because the release that ran protocol did not know it.
func isPassedProtocolUpgrade(upgrade string, protocol types.ProtocolVersion) bool {
	switch {
	case types.IsProtocol5Upgrade(upgrade):
		return protocol >= types.Protocol5
	case types.IsProtocol4Upgrade(upgrade):
		return protocol >= types.Protocol4
	}
	return types.IsProtocolUpgrade(upgrade)
}

func (e *actionExecution) scheduleStop(stop *action.ScheduleStop) *Refusal {
	d, height := e.directory, e.view.GetHeight()
	if stop.Height != 0 && stop.Height <= height {
		return newRefusal(types.StatusExpired, "height %d has been reached", stop.Height)
	}
	if e.view.Protocol >= types.Protocol3 {
		passedStops := d.ListReachedStops(height)
		switch {
		case d.Stop.Height > height && d.Stop.Upgrade != stop.Upgrade:
			return newRefusal(types.StatusNotPermitted, "the stop of upgrade %q would cancel that of %q at height %d; wait for that stop, or cancel it first with %s=0",
				stop.Upgrade, d.Stop.Upgrade, d.Stop.Height, d.Stop.Upgrade)
		case stop.Height != 0 && isPassedProtocolUpgrade(stop.Upgrade, e.view.Protocol):
			return newRefusal(types.StatusAlreadyExists, "the chain runs protocol %d already, so it would not stop for %q; choose another name", e.view.Protocol, stop.Upgrade)
		case stop.Height != 0 && slices.ContainsFunc(passedStops, func(passed action.ScheduleStop) bool { return passed.Upgrade == stop.Upgrade }):
			return newRefusal(types.StatusAlreadyExists, "the chain has passed a stop of upgrade %q, so it would not stop again; choose another name", stop.Upgrade)
		}
		d.passedStops = passedStops
	}
	d.Stop = *stop
	return nil
}

func appendStop(stop *action.ScheduleStop, buffer []byte) []byte {
	return codec.AppendBytes(binary.BigEndian.AppendUint64(buffer, uint64(stop.Height)), stop.Upgrade)
}

func readStop(reader *codec.Reader) action.ScheduleStop {
	return action.ScheduleStop{Height: types.ReadHeight(reader), Upgrade: reader.ReadString(types.MaxNameLength)}
}

func (d *Directory) appendPassedStops(buffer []byte) []byte {
	return codec.AppendList(buffer, d.passedStops, appendStop)
}

func (d *Directory) readPassedStops(reader *codec.Reader) {
	d.passedStops = codec.ReadList(reader, math.MaxInt32, readStop)
}
