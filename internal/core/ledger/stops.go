package ledger

import (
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
	return next.seal()
}

// ListReachedUpgrades returns the upgrades whose stops are at or below height, oldest first. height is at least the
// last committed one. The caller must not modify the result.
func (d *Directory) ListReachedUpgrades(height types.Height) []string {
	if d.Stop.Height == 0 || d.Stop.Height > height {
		return d.passedUpgrades
	}
	return append(slices.Clip(d.passedUpgrades), d.Stop.Upgrade)
}

func (e *actionExecution) scheduleStop(stop *action.ScheduleStop) *Refusal {
	d, height := e.directory, e.view.GetHeight()
	if stop.Height != 0 && stop.Height <= height {
		return newRefusal(types.StatusExpired, "height %d has been reached", stop.Height)
	}
	if e.view.Protocol >= types.Protocol3 {
		passedUpgrades := d.ListReachedUpgrades(height)
		switch {
		case d.Stop.Height > height && d.Stop.Upgrade != stop.Upgrade:
			return newRefusal(types.StatusNotPermitted, "the stop of upgrade %q would cancel that of %q at height %d; wait for that stop, or cancel it first with %s=0",
				stop.Upgrade, d.Stop.Upgrade, d.Stop.Height, d.Stop.Upgrade)
		case stop.Height != 0 && types.IsProtocolUpgrade(stop.Upgrade):
			return newRefusal(types.StatusAlreadyExists, "the chain runs protocol %d already, so it would not stop for %q; choose another name", e.view.Protocol, stop.Upgrade)
		case stop.Height != 0 && slices.Contains(passedUpgrades, stop.Upgrade):
			return newRefusal(types.StatusAlreadyExists, "the chain has passed a stop of upgrade %q, so it would not stop again; choose another name", stop.Upgrade)
		}
		d.passedUpgrades = passedUpgrades
	}
	d.Stop = *stop
	return nil
}

func (d *Directory) appendPassedUpgrades(buffer []byte) []byte {
	return codec.AppendList(buffer, d.passedUpgrades, func(upgrade *string, buffer []byte) []byte { return codec.AppendBytes(buffer, *upgrade) })
}

func (d *Directory) readPassedUpgrades(reader *codec.Reader) {
	d.passedUpgrades = codec.ReadList(reader, math.MaxInt32, func(reader *codec.Reader) string { return reader.ReadString(types.MaxNameLength) })
}
