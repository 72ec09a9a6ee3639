package config

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
)

const (
	bytesPerMegabit   = 125_000
	maxUplinkMegabits = 1_000_000
)

func newDefaultPeerConfig() PeerConfig {
	return PeerConfig{
		ListenAddress: "127.0.0.1:7400", UplinkMegabits: broadcast.DefaultUplinkBytesPerSecond / bytesPerMegabit,
		ErasureRelayCount: broadcast.DefaultErasureRelayCount, ErasureExpansion: broadcast.DefaultErasureExpansion,
	}
}

// GetBroadcastConfig returns the options of block dissemination, or a *KeyError.
func (c PeerConfig) GetBroadcastConfig() (broadcast.Config, error) {
	mode, err := broadcast.ParseMode(c.BroadcastMode)
	if err != nil {
		return broadcast.Config{}, &KeyError{"peer.broadcast_mode", err.Error(), "use tree, erasure or direct, or remove the key"}
	}
	for _, setting := range []struct {
		key            string
		value, maximum float64
	}{
		{"uplink_megabits", float64(c.UplinkMegabits), maxUplinkMegabits},
		{"erasure_relay_count", float64(c.ErasureRelayCount), broadcast.MaxShardCount},
		{"erasure_expansion", c.ErasureExpansion, broadcast.MaxExpansion},
	} {
		if isInRange := setting.value >= 1 && setting.value <= setting.maximum; !isInRange {
			return broadcast.Config{}, &KeyError{
				"peer." + setting.key, fmt.Sprintf("%v is outside 1 to %.0f", setting.value, setting.maximum), "remove the key to use the default",
			}
		}
	}
	return broadcast.Config{
		Mode: mode, UplinkBytesPerSecond: c.UplinkMegabits * bytesPerMegabit,
		ErasureRelayCount: c.ErasureRelayCount, ErasureExpansion: c.ErasureExpansion,
	}, nil
}
