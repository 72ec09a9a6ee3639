package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// quorumRead is a read that other firms than ownFirm cannot falsify with up to a third of the power. Its answer is
// proven, or a firmQuorum of trusted nodes confirms it. "Not found" is an answer, and never proven.
type quorumRead[T any] struct {
	ownFirm string
	// workTime is how much longer than a trivial request a healthy node may take.
	workTime time.Duration
	// readsHistory asks the own followers first.
	readsHistory bool
	// send returns a node's answer, after verifying the proofs in it.
	send func(context.Context, *node) (T, error)
	// isProven, if set, reports whether value is correct whichever node sent it.
	isProven func(value T) bool
	// isProvenAtItsHeight, if set, reports whether only the freshness of value is unproven. If the config
	// trusts too few nodes for a quorum, untrusted ones may confirm that.
	isProvenAtItsHeight func(value T) bool
	// confirms reports whether candidate is correct provided that witness is.
	confirms func(witness, candidate T) bool
}

// readAnswer is a value, or the error with which a node said that there is none.
type readAnswer[T any] struct {
	value    T
	notFound error
}

// fetchAnswer retries runPass until the call's timeout.
func (r quorumRead[T]) fetchAnswer(ctx context.Context, c *Client) (T, error) {
	return retryRead(ctx, c, r.ownFirm, func(ctx context.Context) (T, error) { return r.runPass(ctx, c) })
}

// retryRead repeats runPass, but does not wait for a quorum that the config's endpoints cannot form.
func retryRead[T any](ctx context.Context, c *Client, ownFirm string, runPass func(context.Context) (T, error)) (T, error) {
	ctx, cancelCall := c.newCallContext(ctx)
	defer cancelCall()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return request[T]{failsWithoutHistory: true}.retryPasses(ctx, func() (T, error) {
		value, err := runPass(ctx)
		if errors.Is(err, ErrNoQuorum) && !c.getQuorum(ownFirm).isReachableBy(ctx, c.getReadNodes(ownFirm)) {
			err = fmt.Errorf("the client's config trusts too few endpoints: %w", err)
			cancel(err)
		}
		return value, err
	})
}

func (r quorumRead[T]) runPass(ctx context.Context, c *Client) (T, error) {
	quorum, getCandidates := c.getQuorum(r.ownFirm), c.getReadNodes
	if r.readsHistory {
		getCandidates = c.getHistoryNodes
	}
	candidates := getCandidates(r.ownFirm)
	needsProof := !quorum.isReachableBy(ctx, candidates)
	if needsProof && (r.isProven != nil || r.isProvenAtItsHeight != nil) {
		candidates = c.pool.nodes
	}
	var answers []answer[readAnswer[T]]
	var accepted readAnswer[T]
	send := func(ctx context.Context, n *node) (readAnswer[T], error) {
		latest, err := r.askNode(ctx, n)
		if c.isMissingCall(err) {
			err = n.newMissingCallError()
		}
		// The verification of a proof has already compared the branch of n with that of earlier runs.
		if err == nil && (latest.notFound != nil || r.isProven == nil || !r.isProven(latest.value)) {
			_, err = c.chain.compareSavedBlocks(ctx, n, 0)
		}
		return latest, err
	}
	err := request[readAnswer[T]]{getCandidates: func() []*node { return candidates }, workTime: r.workTime, repeatsDisagreements: true, send: send}.collectAnswers(
		ctx, c.pool, quorum, func(n *node, latest readAnswer[T]) bool {
			if latest.notFound == nil && r.isProven != nil && r.isProven(latest.value) {
				accepted = latest
				return true
			}
			if needsProof && (latest.notFound != nil || r.isProvenAtItsHeight == nil || !r.isProvenAtItsHeight(latest.value)) {
				return false
			}
			answers = slices.DeleteFunc(answers, func(earlier answer[readAnswer[T]]) bool { return earlier.node == n })
			answers = slices.Insert(answers, 0, answer[readAnswer[T]]{node: n, value: latest})
			for _, candidate := range answers {
				if isConfirmed(quorum, answers, func(witness readAnswer[T]) bool { return r.confirmsAnswer(witness, candidate.value) }) {
					accepted = candidate.value
					return true
				}
			}
			return false
		})
	if err != nil {
		return accepted.value, err
	}
	return accepted.value, accepted.notFound
}

func (r quorumRead[T]) askNode(ctx context.Context, n *node) (readAnswer[T], error) {
	value, err := r.send(ctx, n)
	if err == nil {
		return readAnswer[T]{value: value}, nil
	}
	if converted := n.convertError(err); errors.Is(converted, ErrNotFound) {
		return readAnswer[T]{notFound: converted}, nil
	}
	return readAnswer[T]{}, err
}

func (r quorumRead[T]) confirmsAnswer(witness, candidate readAnswer[T]) bool {
	if witness.notFound != nil || candidate.notFound != nil {
		return witness.notFound != nil && candidate.notFound != nil
	}
	return r.confirms(witness.value, candidate.value)
}

// isConfirmed reports whether the nodes whose answers satisfy confirms reach quorum.
func isConfirmed[T any](quorum firmQuorum, answers []answer[T], confirms func(witness T) bool) bool {
	var witnesses []*node
	for _, answer := range answers {
		if confirms(answer.value) {
			witnesses = append(witnesses, answer.node)
		}
	}
	return quorum.isReachedBy(witnesses)
}

// stateMessage is a response that describes the state at one height.
type stateMessage interface {
	proto.Message
	GetHeight() uint64
}

// readCurrentState returns a response on whose content a quorum agrees. Nodes answer at different heights, so
// the response has the lowest: its content is that of this height or a later one.
func readCurrentState[T stateMessage](ctx context.Context, c *Client, ownFirm string, workTime time.Duration, send func(context.Context, *node) (T, error)) (T, error) {
	minHeight := c.chain.getHeight()
	return quorumRead[T]{
		ownFirm: ownFirm, workTime: workTime,
		send: func(ctx context.Context, n *node) (T, error) {
			response, err := send(ctx, n)
			if err != nil {
				return response, err
			}
			return response, checkReadHeight(response.GetHeight(), minHeight)
		},
		confirms: func(witness, candidate T) bool {
			return candidate.GetHeight() <= witness.GetHeight() && (any(witness) == any(candidate) || proto.Equal(removeHeight(witness), removeHeight(candidate)))
		},
	}.fetchAnswer(ctx, c)
}

// readAuthorizedState is readCurrentState for a call with credentials about the firm with firmName, which may be empty.
func readAuthorizedState[T stateMessage](ctx context.Context, c *Client, firmName string, workTime time.Duration,
	send func(context.Context, *node) (T, error),
) (response T, err error) {
	if err := c.checkReadKeys(); err != nil {
		return response, err
	}
	return readCurrentState(ctx, c, c.selectOwnFirm(firmName), workTime, send)
}

func removeHeight(message stateMessage) proto.Message {
	clone := proto.Clone(message).ProtoReflect()
	clone.Clear(clone.Descriptor().Fields().ByName("height"))
	return clone.Interface()
}

func checkReadHeight(height uint64, minHeight types.Height) error {
	if types.Height(height) < minHeight {
		return &NodeError{Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: fmt.Sprintf("read at height %d, below the verified height %d", height, minHeight)}
	}
	return nil
}

// selectOwnFirm returns the firm whose nodes need no confirmation in a read about the firm with name, which
// may be empty. The firms of a client with several keys do not vouch for each other's data.
func (c *Client) selectOwnFirm(name string) string {
	if c.firms[name] != nil {
		return name
	}
	if len(c.firms) == 1 {
		for soleName := range c.firms {
			return soleName
		}
	}
	return ""
}

// getReadNodes returns the nodes that ownFirm trusts, or without one those that any firm of the client trusts.
// Own nodes come first, and then the nearest.
func (c *Client) getReadNodes(ownFirm string) []*node {
	near, far := splitByDistance(slices.DeleteFunc(slices.Clone(c.pool.nodes), func(n *node) bool {
		for name := range c.firms {
			if ownFirm == "" && n.isTrustedBy(name) {
				return false
			}
		}
		return !n.isTrustedBy(ownFirm)
	}))
	return moveToFront(slices.Concat(alternateOperators(near), alternateOperators(far)), c.getQuorum(ownFirm).isOwnNode)
}

// checkReadKeys refuses a read that needs credentials which the client cannot present.
func (c *Client) checkReadKeys() error {
	if len(c.readKeys) == 0 {
		return errors.New("the read needs a firm key or an auditor key in the client's config")
	}
	if len(c.readKeys) > credential.MaxTokensPerRequest {
		return fmt.Errorf("the client has %d firm keys; beyond %d, reads need an auditor key", len(c.readKeys), credential.MaxTokensPerRequest)
	}
	return nil
}

// callAuthorized calls method, which belongs to n, with the client's read credentials.
func callAuthorized[M, T any](ctx context.Context, c *Client, n *node,
	method func(context.Context, *connect.Request[M]) (*connect.Response[T], error), message *M,
) (*T, error) {
	call := connect.NewRequest(message)
	if err := n.addCredentials(call.Header(), c.chainID, c.readKeys...); err != nil {
		return nil, err
	}
	return unwrapResponse(method(ctx, call))
}

func unwrapResponse[T any](response *connect.Response[T], err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// resolveFirmName returns the name of the firm with id if the genesis or a key of the client has it, and
// otherwise claimedName, which a quorum must confirm.
func (c *Client) resolveFirmName(id types.FirmID, claimedName string) (name string, isProven bool) {
	if int(id) < len(c.genesis.Firms) {
		return c.genesis.Firms[id].Name, true
	}
	if f := c.findFirm(id); f != nil {
		return f.Firm, true
	}
	return claimedName, false
}
