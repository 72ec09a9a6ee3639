package simulator

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (c *cluster) tracef(format string, arguments ...any) {
	if c.trace != nil {
		_, _ = fmt.Fprintf(c.trace, "%10.4f %s\n", c.GetTime().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// nodeLog writes a node's log lines into the trace.
type nodeLog struct{ node *node }

func (l nodeLog) Write(line []byte) (int, error) {
	l.node.cluster.tracef("%v %s", l.node, strings.TrimSpace(string(line)))
	return len(line), nil
}

func (c *cluster) newLogger(source *node) *slog.Logger {
	if c.trace == nil {
		return nil
	}
	removeTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(nodeLog{source}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: removeTime}))
}

func (c *cluster) traceMessage(message *simnet.Message, isDelivered bool) {
	description := fmt.Sprintf("%s message %x of %d bytes", message.Channel, message.Payload[:min(2, len(message.Payload))], len(message.Payload))
	if decoded := decodeConsensusMessage(message); decoded != nil {
		description = describeMessage(decoded)
	}
	if !isDelivered {
		description += " (dropped)"
	}
	c.tracef("  node%d -> node%d %s", message.From.Label, message.To.Label, description)
}

// decodeConsensusMessage returns nil for another channel or a malformed payload.
func decodeConsensusMessage(message *simnet.Message) consensus.Message {
	if message.Channel != transport.Consensus {
		return nil
	}
	decoded, _ := consensus.DecodeMessage(message.Payload)
	return decoded
}

func describeMessage(message consensus.Message) string {
	switch typed := message.(type) {
	case *consensus.ProposalMessage:
		description := describeStatement(typed.Manifest.Header.GetStatement(types.Proposal, typed.Round))
		if typed.Polka != nil {
			description += fmt.Sprint(" with the polka of round ", typed.Polka.Round)
		}
		return description
	case *consensus.VoteMessage:
		return fmt.Sprintf("vote %s, retry %t", describeStatement(typed.Vote.Statement), typed.IsRetry)
	case *consensus.CertificateMessage:
		return fmt.Sprintf("certificate %s by %08b", describeStatement(typed.Certificate.Statement), []byte(typed.Certificate.Signers))
	case *consensus.LockMessage:
		return fmt.Sprintf("lock report at %v, locked %t", typed.Position, typed.Lock != nil)
	case *consensus.StatusMessage:
		return fmt.Sprint("status ", typed.Position)
	case *consensus.PositionResponse:
		return fmt.Sprint("position response ", typed.Position)
	default:
		return fmt.Sprintf("%T", message)
	}
}

func describeStatement(statement types.Statement) string {
	return fmt.Sprintf("%s(height %d, round %d, context %x, value %x)",
		statement.Type, statement.Height, statement.Round, statement.ContextHash[:3], statement.ValueHash[:3])
}
