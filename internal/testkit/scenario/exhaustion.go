package scenario

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	exhaustionTick = 20 * time.Millisecond
	// All faulty validators together send floodBytesPerRow to their peers, and submit failingRowsPerRow, for each honest row.
	floodBytesPerRow, failingRowsPerRow = 8 << 10, 5
	// The firms that do not flood in a phase add surplusRowsPerRow rows, or surplusSignaturesPerRow batches of one row, which
	// is more than the reference cluster executes.
	surplusRowsPerRow, surplusSignaturesPerRow = 20, 3
	phaseHeights                               = 10
	// replayCostBytes is what a message counts beside its payload, so that small ones do not make the attacker the bottleneck.
	replayCostBytes = 1 << 10
	// keptMessageCount is the number of recent messages of each channel that are replayed.
	keptMessageCount = 16
	// forwardMessageVersion starts a message of the mempool channel, before its tree.
	forwardMessageVersion = 2
	noTree                = 255
)

var resourceExhaustionScenario = newAttackScenario(
	"resource-exhaustion", "Faulty firms replay and corrupt peer messages, forward batches of unknown keys, and fill blocks with failing rows",
	attack{newAttacker: func(p *process) attacker { return &exhauster{process: p} }})

// exhauster adds traffic to that of its production node.
type exhauster struct {
	*process

	mutex sync.Mutex
	// recent holds the last messages that the node has received or sent on each channel.
	recent [transport.ChannelCount][][]byte

	// The remaining fields belong to runAttack.
	signer     types.Signer
	key        *crypto.Ed25519PrivateKey
	batchCount int
	// pulledKey is that of a recent large batch, which peers request.
	pulledKey broadcast.Key
}

func (e *exhauster) observeReceived(_ transport.PeerID, channel transport.Channel, payload []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	kept := e.recent[channel]
	e.recent[channel] = append(kept[max(len(kept)+1-keptMessageCount, 0):], slices.Clone(payload))
}

func (e *exhauster) filterSent(peer transport.PeerID, channel transport.Channel, payload []byte) bool {
	e.observeReceived(peer, channel, payload)
	return true
}

// isFlooding divides the faulty firms anew in each phase. A firm that floods is not read, so its batches would not arrive either.
func (e *exhauster) isFlooding(height types.Height) bool {
	return (e.getFaultyFirmIndex()+int(height/phaseHeights))%2 == 0
}

func (e *exhauster) runAttack(ctx context.Context) (err error) {
	if e.signer, e.key, err = e.loadFirmKey(); err != nil {
		return err
	}
	current, random := e.plan.Load(), rand.New(rand.NewPCG(uint64(e.self), 0))
	rowsPerTick := current.Attack.Rate * exhaustionTick.Seconds() / float64(len(current.Faulty))
	forwarded, err := e.newUnknownKeyMessage()
	if err != nil {
		return err
	}
	var byteCredit, rowCredit, surplusCredit float64
	for err == nil && wait.ForDelay(ctx, exhaustionTick) == nil {
		height := e.getHeight()
		if !isAttackHeight(height) {
			continue
		}
		e.recordAct()
		for rowCredit += rowsPerTick * failingRowsPerRow; rowCredit > 0 && err == nil; rowCredit -= types.MaxBatchTransfers {
			err = e.submitRows(types.MaxBatchTransfers)
		}
		// Half of the firms do either, so each does twice its part.
		if !e.isFlooding(height) {
			for surplusCredit += 2 * rowsPerTick; surplusCredit > 0 && err == nil; {
				var cost float64
				cost, err = e.sendSurplus(height)
				surplusCredit -= cost
			}
			continue
		}
		for byteCredit += 2 * rowsPerTick * floodBytesPerRow; byteCredit > 0; {
			channel, payload := e.drawMessage(random, forwarded)
			if recipient := random.IntN(e.validators.GetCount()); !slices.Contains(current.Faulty, recipient) {
				e.network.Send(e.getPeer(recipient), channel, payload)
				byteCredit -= float64(replayCostBytes + len(payload))
			}
		}
	}
	return err
}

// sendSurplus sends one batch, and returns the number of honest rows that it answers. By phase, it is a large batch, a
// batch of one row, or a large one that only the proposer is sent.
func (e *exhauster) sendSurplus(height types.Height) (float64, error) {
	const largeBatchCost = float64(types.MaxBatchTransfers) / surplusRowsPerRow
	switch height % attackPeriodHeights / phaseHeights {
	case 0:
		return largeBatchCost, e.submitRows(types.MaxBatchTransfers)
	case 1:
		return 1.0 / surplusSignaturesPerRow, e.submitRows(1)
	}
	batch, err := e.signNextRows(types.MaxBatchTransfers)
	if err == nil {
		started := e.replica.Load()
		proposer := started.State.GetView().GetProposer(started.GetStatus().Position.Round)
		e.network.Send(e.getPeer(proposer), transport.Mempool, codec.AppendBytes([]byte{forwardMessageVersion, noTree}, batch.Bytes))
	}
	return largeBatchCost, err
}

func (e *exhauster) signNextRows(rowCount int) (*types.Batch, error) {
	e.batchCount++
	return e.signFailingRows(e.signer, e.key, strconv.Itoa(e.self)+"-"+strconv.Itoa(e.batchCount)+"-", rowCount)
}

func (e *exhauster) submitRows(rowCount int) error {
	batch, err := e.signNextRows(rowCount)
	// An overloaded node refuses it.
	if err == nil && e.replica.Load().Mempool.Submit(batch) == nil && rowCount > 1 {
		e.pulledKey = broadcast.NewBatch(batch.Bytes).Key
	}
	return err
}

// drawMessage returns a claim to be a root and a child in every tree, a request for a large batch or an old block,
// forwarded for some tree, or a recent message of any channel. Every other period corrupts a
// tenth of those, which gets the sender ignored sooner but costs more signature checks.
func (e *exhauster) drawMessage(random *rand.Rand, forwarded []byte) (transport.Channel, []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	channel := transport.Channel(random.IntN(int(transport.ChannelCount)))
	switch isInvented := random.IntN(4) == 0; {
	case isInvented && channel == transport.Overlay:
		return channel, []byte{1, 1<<overlay.TreeCount - 1, 1<<overlay.TreeCount - 1}
	case isInvented && channel == transport.Broadcast:
		return channel, slices.Concat([]byte{2, noTree, 3, 4}, slices.Repeat(e.pulledKey[:], 4))
	case isInvented && channel == transport.Sync:
		request := binary.BigEndian.AppendUint64([]byte{1, 3, 0, 0, 0, 0, 1}, 1+random.Uint64N(uint64(e.getHeight())))
		return channel, append(request, 0, 0, 0, 0)
	}
	if channel == transport.Mempool || len(e.recent[channel]) == 0 {
		return transport.Mempool, append([]byte{forwardMessageVersion, byte(random.IntN(overlay.TreeCount))}, forwarded...)
	}
	payload := e.recent[channel][random.IntN(len(e.recent[channel]))]
	if e.getHeight()/attackPeriodHeights%2 == 1 && len(payload) > 0 && random.IntN(10) == 0 {
		payload = slices.Clone(payload)
		payload[random.IntN(len(payload))] ^= 1
	}
	return channel, payload
}

func (e *exhauster) loadFirmKey() (types.Signer, *crypto.Ed25519PrivateKey, error) {
	config, err := client.LoadConfig(filepath.Join(e.home.Directory, "..", "..", devnet.ClientConfigFileName))
	if err != nil {
		return types.Signer{}, nil, err
	}
	firm, _ := e.replica.Load().State.FindFirm(e.validators.GetValidator(e.self).Firm)
	index := slices.IndexFunc(config.Keys, func(key client.FirmKey) bool { return key.Firm == firm.Name })
	if index < 0 {
		return types.Signer{}, nil, errors.New("the devnet has no key of " + firm.Name)
	}
	key := config.Keys[index].PrivateKey
	return types.Signer{Firm: firm.ID, Key: key.GetPublicKey()}, key, nil
}

// newUnknownKeyMessage returns the body of a forward message whose batches are validly signed by a key of no firm.
func (e *exhauster) newUnknownKeyMessage() (body []byte, _ error) {
	const batchCount = 100
	key := crypto.NewEd25519PrivateKey(crypto.GenerateSeed())
	for number := range batchCount {
		batch, err := e.signFailingRows(types.Signer{Key: key.GetPublicKey()}, key, strconv.Itoa(number), 1)
		if err != nil {
			return nil, err
		}
		body = codec.AppendBytes(body, batch.Bytes)
	}
	return body, nil
}

// signFailingRows returns a batch of short rows that debit no account of signer's firm, but use their references.
func (e *exhauster) signFailingRows(signer types.Signer, key *crypto.Ed25519PrivateKey, referencePrefix string, rowCount int) (*types.Batch, error) {
	view := e.replica.Load().State.GetView()
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: view.GetHeight() - 1, Signers: []types.Signer{signer}}
	for row := range rowCount {
		body.Transfers = append(body.Transfers, types.Transfer{
			Debit: 1, Credit: 2, Amount: 1, Asset: e.home.Genesis.BondAsset, Reference: referencePrefix + strconv.FormatInt(int64(row), 36),
		})
	}
	return body.Sign(view.ChainID, key)
}
