package blackbox

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	limitPeriodMs = 3000
	// maxLimitedAmount bounds the amount of a row that a limited key signs.
	maxLimitedAmount = 200
	// A limited key serves for limitedKeyIntervals block intervals.
	limitedKeyIntervals = 5
)

// limitedFirm debits one busy account with a key that has a debit limit, and that it rotates.
type limitedFirm struct {
	*desk
	Account
	poolIndex, accountIndex int

	// key is nil before the first one has its limit. While isRotating, nobody may start to use it. Both need leaseMutex.
	key        *limitedKey
	isRotating bool
}

type limitedKey struct {
	ledgermodel.Key
	publicKey crypto.Ed25519PublicKey
	client    *client.Client
	// users counts the rows and posts without a definite answer, so that the record knows which key signed each.
	users sync.WaitGroup
}

// acquireKey returns nil, or a key whose users the caller must decrement.
func (f *limitedFirm) acquireKey() *limitedKey {
	f.leaseMutex.Lock()
	defer f.leaseMutex.Unlock()
	if f.key == nil || f.isRotating {
		return nil
	}
	f.key.users.Add(1)
	return f.key
}

// assignRow makes row a small debit that the limited key signs, unless there is none.
func (f *limitedFirm) assignRow(load *workload, row *Row) {
	key := f.acquireKey()
	if key == nil {
		return
	}
	*row = Row{
		Debit: f.ID, Credit: f.record.Accounts[load.drawAccountIndex(f.poolIndex)].ID, Amount: types.Amount(1 + load.random.IntN(maxLimitedAmount)),
		ReferenceNumber: row.ReferenceNumber, Firm: f.Firm, AssetIndex: f.AssetIndex, KeyNumber: uint16(key.Number),
	}
	f.leaseMutex.Lock()
	defer f.leaseMutex.Unlock()
	f.leases[row.ReferenceNumber] = key
}

// findLease returns the key that must sign row, or nil. d may be nil for a row without a KeyNumber.
func (d *desk) findLease(row Row) *limitedKey {
	if row.KeyNumber == 0 {
		return nil
	}
	d.leaseMutex.Lock()
	defer d.leaseMutex.Unlock()
	return d.leases[row.ReferenceNumber]
}

func (d *desk) releaseLease(row Row) {
	if row.KeyNumber == 0 {
		return
	}
	d.leaseMutex.Lock()
	defer d.leaseMutex.Unlock()
	if key := d.leases[row.ReferenceNumber]; key != nil {
		delete(d.leases, row.ReferenceNumber)
		key.users.Done()
	}
}

// changeKey creates the first key or rotates the current one, sometimes changes its limit, and lets it serve.
func (f *limitedFirm) changeKey(ctx context.Context, load *workload) error {
	previous, admin := f.key, ledgermodel.Key{Firm: uint16(f.Firm)}
	next, err := f.newKey(previous)
	if err != nil {
		return err
	}
	change := &action.SetKeys{Keys: []types.FirmKey{{PublicKey: next.publicKey, Roles: types.RoleSubmit | types.RoleRead}}}
	if previous != nil {
		change.Keys = append(change.Keys, types.FirmKey{PublicKey: previous.publicKey})
		f.setKey(previous, true)
		if err := wait.ForGroup(ctx, &previous.users); err != nil {
			return errors.Join(err, next.client.Close())
		}
		_, err = f.executeAction(ctx, f.clients[1], &Action{Kind: RotateKeyAction, Signer: admin, Key: previous.Key}, f.newActionReference(), change)
		err = errors.Join(err, previous.client.Close())
	} else {
		_, err = executeUntilKnown(ctx, f.clients[1], f.cluster.Genesis.Firms[f.Firm].Name, f.newActionReference(), change)
	}
	if err == nil && (previous == nil || load.random.IntN(3) == 0) {
		// The limit is a tenth to six tenths of what the key is asked to debit.
		demand := f.options.Rate * limitedShare / float64(len(f.limitedFirms)) * limitPeriodMs / 1000 * maxLimitedAmount / 2
		limit := &action.SetDebitLimit{
			Key: next.publicKey, Amount: types.Amount(1 + demand*(0.1+load.random.Float64()/2)), Asset: f.assets[f.AssetIndex], PeriodMs: limitPeriodMs,
		}
		_, err = f.executeAction(ctx, f.clients[1], &Action{
			Kind: SetLimitAction, Signer: admin, Key: next.Key, AssetCode: limit.Asset.GetCode(), Amount: uint64(limit.Amount), PeriodMs: limitPeriodMs,
		}, f.newActionReference(), limit)
	}
	if f.setKey(next, err != nil); err != nil {
		return err
	}
	return wait.ForDelay(ctx, limitedKeyIntervals*f.cluster.Genesis.Parameters.GetBlockInterval())
}

func (f *limitedFirm) setKey(key *limitedKey, isRotating bool) {
	f.leaseMutex.Lock()
	defer f.leaseMutex.Unlock()
	f.key, f.isRotating = key, isRotating
}

// newKey returns the successor of previous, which may be nil.
func (f *limitedFirm) newKey(previous *limitedKey) (_ *limitedKey, err error) {
	var seed crypto.Seed
	cryptorand.Read(seed[:])
	privateKey, config := crypto.NewEd25519PrivateKey(seed), f.clientConfig
	key := &limitedKey{Key: ledgermodel.Key{Firm: uint16(f.Firm), Number: 1}, publicKey: privateKey.GetPublicKey()}
	if previous != nil {
		key.Number = previous.Number + 1
	}
	config.Keys = []client.FirmKey{{Firm: f.cluster.Genesis.Firms[f.Firm].Name, PrivateKey: privateKey}}
	key.client, err = client.New(config, client.Options{MaxBatch: f.options.MaxBatch})
	return key, err
}
