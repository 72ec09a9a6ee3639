package devnet

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

func TestOperatorListenersOfSeveralHostsAreOnLoopbackByDefault(t *testing.T) {
	options := newInitOptions(t, 2)
	options.Hosts = []string{"a.test", "b.test"}
	for _, options.HasPublicMetrics = range []bool{false, true} {
		cluster := createDevnet(t, options, LaunchOptions{})
		settings, err := config.LoadConfig(cluster.GetHomeDirectory("v001"))
		requireNoError(t, err)
		for _, address := range []string{settings.Metrics.ListenAddress, cluster.Nodes[1].MetricsAddress} {
			if config.IsLoopbackAddress(address) == options.HasPublicMetrics {
				t.Errorf("the metrics address is %s with HasPublicMetrics %t", address, options.HasPublicMetrics)
			}
		}
	}
}
