package scenario

import (
	"context"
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
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	exhaustionTick = 20 * time.Millisecond
	// All faulty validators together send floodBytesPerRow to their peers, and submit failingRowsPerRow, for each honest row.
	floodBytesPerRow, failingRowsPerRow = 8 << 10, 5
	// replayCostBytes is what a message counts beside its payload, so that small ones do not make the attacker the bottleneck.
	replayCostBytes = 1 << 10
	// keptMessageCount is the number of recent messages of each channel that are replayed.
	keptMessageCount = 16
	// forwardMessageVersion starts a message of the mempool channel, before its tree.
	forwardMessageVersion = 3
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

func (e *exhauster) runAttack(ctx context.Context) error {
	signer, key, err := e.loadFirmKey()
	if err != nil {
		return err
	}
	current, random := e.plan.Load(), rand.New(rand.NewPCG(uint64(e.self), 0))
	rowsPerTick := current.Attack.Rate * exhaustionTick.Seconds() / float64(len(current.Faulty))
	forwarded, err := e.newUnknownKeyMessage()
	if err != nil {
		return err
	}
	var byteCredit, rowCredit float64
	for batchCount := 0; wait.ForDelay(ctx, exhaustionTick) == nil; {
		if !isAttackHeight(e.getHeight()) {
			continue
		}
		e.recordAct()
		for byteCredit += rowsPerTick * floodBytesPerRow; byteCredit > 0; {
			channel, payload := e.drawMessage(random, forwarded)
			if recipient := random.IntN(e.validators.GetCount()); !slices.Contains(current.Faulty, recipient) {
				e.network.Send(e.getPeer(recipient), channel, payload)
				byteCredit -= float64(replayCostBytes + len(payload))
			}
		}
		for rowCredit += rowsPerTick * failingRowsPerRow; rowCredit > 0; rowCredit -= types.MaxBatchTransfers {
			batchCount++
			batch, err := e.signFailingRows(signer, key, strconv.Itoa(e.self)+"-"+strconv.Itoa(batchCount)+"-", types.MaxBatchTransfers)
			if err != nil {
				return err
			}
			_ = e.replica.Load().Mempool.SubmitBundle(batch) // An overloaded node refuses it.
		}
	}
	return nil
}

// drawMessage returns forwarded for some tree, or a recent message of any channel. Every other period corrupts a
// tenth of those, which gets the sender ignored sooner but costs more signature checks.
func (e *exhauster) drawMessage(random *rand.Rand, forwarded []byte) (transport.Channel, []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	channel := transport.Channel(random.IntN(int(transport.ChannelCount)))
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
	config, err := client.LoadConfig(filepath.Join(e.planReader.directory, devnetName, devnet.ClientConfigFileName))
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
func (e *exhauster) signFailingRows(signer types.Signer, key *crypto.Ed25519PrivateKey, referencePrefix string, rowCount int) (*types.Bundle, error) {
	view := e.replica.Load().State.GetView()
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: view.GetHeight() - 1, Signers: []types.Signer{signer}}
	for row := range rowCount {
		body.Transfers = append(body.Transfers, types.Transfer{
			Debit: 1, Credit: 2, Amount: 1, Asset: e.home.Genesis.BondAsset, Reference: referencePrefix + strconv.FormatInt(int64(row), 36),
		})
	}
	return signAndAttest(&body, key, e.home)
}
