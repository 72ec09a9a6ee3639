package p2p

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

type counters struct {
	channels         [transport.ChannelCount]channelCounters
	dials            atomic.Uint64
	failedHandshakes atomic.Uint64
	establishedLinks atomic.Uint64
}

type channelCounters struct {
	sentMessages, sentBytes, receivedMessages, receivedBytes atomic.Uint64
	// Dropped messages, by cause.
	disconnected, queueFull, oversized, rateLimited atomic.Uint64
}

// ChannelStatistics counts the traffic of one channel over all links. Bytes are payload bytes.
type ChannelStatistics struct {
	SentMessages, SentBytes         uint64
	ReceivedMessages, ReceivedBytes uint64
	// DroppedMessages counts the refusals of Send and of the inbound rate limit.
	DroppedMessages uint64
}

// GetChannelStatistics returns the totals of channel since New.
func (n *Network) GetChannelStatistics(channel transport.Channel) ChannelStatistics {
	counters := &n.counters.channels[channel]
	return ChannelStatistics{
		SentMessages:     counters.sentMessages.Load(),
		SentBytes:        counters.sentBytes.Load(),
		ReceivedMessages: counters.receivedMessages.Load(),
		ReceivedBytes:    counters.receivedBytes.Load(),
		DroppedMessages:  counters.disconnected.Load() + counters.queueFull.Load() + counters.oversized.Load() + counters.rateLimited.Load(),
	}
}

var (
	messagesMetric         = prometheus.NewDesc("zuvaro_p2p_messages_total", "Messages by channel and direction.", []string{"channel", "direction"}, nil)
	bytesMetric            = prometheus.NewDesc("zuvaro_p2p_bytes_total", "Payload bytes by channel and direction.", []string{"channel", "direction"}, nil)
	droppedMessagesMetric  = prometheus.NewDesc("zuvaro_p2p_dropped_messages_total", "Dropped messages by channel and cause.", []string{"channel", "cause"}, nil)
	linksMetric            = prometheus.NewDesc("zuvaro_p2p_links", "Links that are up.", nil, nil)
	busyLinksMetric        = prometheus.NewDesc("zuvaro_p2p_busy_links", "Links that have carried a message in the last 30 s.", nil, nil)
	dialsMetric            = prometheus.NewDesc("zuvaro_p2p_dials_total", "Outbound connection attempts.", nil, nil)
	failedHandshakesMetric = prometheus.NewDesc("zuvaro_p2p_failed_handshakes_total", "Connections closed before authentication.", nil, nil)
	establishedLinksMetric = prometheus.NewDesc("zuvaro_p2p_established_links_total", "Links that came up.", nil, nil)
)

// Describe implements prometheus.Collector.
func (n *Network) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(n, descriptions)
}

// Collect implements prometheus.Collector.
func (n *Network) Collect(metrics chan<- prometheus.Metric) {
	emitCounter := func(description *prometheus.Desc, counter *atomic.Uint64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counter.Load()), labels...)
	}
	for channel := range transport.ChannelCount {
		counters, name := &n.counters.channels[channel], channel.String()
		emitCounter(messagesMetric, &counters.sentMessages, name, "sent")
		emitCounter(messagesMetric, &counters.receivedMessages, name, "received")
		emitCounter(bytesMetric, &counters.sentBytes, name, "sent")
		emitCounter(bytesMetric, &counters.receivedBytes, name, "received")
		emitCounter(droppedMessagesMetric, &counters.disconnected, name, "disconnected")
		emitCounter(droppedMessagesMetric, &counters.queueFull, name, "queue_full")
		emitCounter(droppedMessagesMetric, &counters.oversized, name, "oversized")
		emitCounter(droppedMessagesMetric, &counters.rateLimited, name, "rate_limited")
	}
	emitCounter(dialsMetric, &n.counters.dials)
	emitCounter(failedHandshakesMetric, &n.counters.failedHandshakes)
	emitCounter(establishedLinksMetric, &n.counters.establishedLinks)
	metrics <- prometheus.MustNewConstMetric(busyLinksMetric, prometheus.GaugeValue, float64(n.countBusyLinks()))
	metrics <- prometheus.MustNewConstMetric(linksMetric, prometheus.GaugeValue, float64(len(n.GetConnectedPeers())))
}
