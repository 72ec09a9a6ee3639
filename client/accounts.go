package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// accountReadTime is the time allowed for each account of a read, whose 80 bytes may cross a continent on an idle connection.
	accountReadTime = 125 * time.Microsecond
	// maxAccountRequests requests of one GetAccounts call overlap, because each waits for several round trips.
	maxAccountRequests = 8
)

// Account is the state of an account after the block of Height.
type Account struct {
	ID    types.AccountID
	Firm  string
	Asset types.Asset
	// Balance is booked. Open instructions hold Reserved of it, which is 0 for a past height without a proof.
	Balance  types.Amount
	Reserved types.Amount
	Height   types.Height
}

// GetAvailable returns the part of the balance that a new debit can use.
func (a *Account) GetAvailable() types.Amount { return a.Balance - a.Reserved }

// accountList is one node's answer about accounts. Unless the node is the own firm's, a proof covers the balances.
type accountList struct {
	accounts []Account
	height   types.Height
	// isComplete says that a proof covers every requested account and its owner's name.
	isComplete bool
	// isOwnersAnswer says that the list is complete, and from a node of the client's firm that owns all of the accounts.
	isOwnersAnswer bool
	// file is set by ProveBalance.
	file *verify.AccountFile
}

// confirms reports whether candidate is as fresh as l, and has the same accounts and owners.
func (l *accountList) confirms(candidate *accountList) bool {
	return candidate.height >= l.height &&
		slices.EqualFunc(l.accounts, candidate.accounts, func(a, b Account) bool { return a.ID == b.ID && a.Firm == b.Firm })
}

// newAccountsRead returns a read of current accounts. send need not get a proof from a node of ownFirm.
func newAccountsRead(ownFirm string, workTime time.Duration, send func(context.Context, *node) (*accountList, error)) quorumRead[*accountList] {
	return quorumRead[*accountList]{
		ownFirm: ownFirm, workTime: workTime, send: send, confirms: (*accountList).confirms,
		isProven:            func(list *accountList) bool { return list.isOwnersAnswer },
		isProvenAtItsHeight: func(list *accountList) bool { return list.isComplete },
	}
}

// GetAccount returns one account, or ErrNotFound. The answer reflects every transfer that was
// acknowledged, to any client, before the call.
func (c *Client) GetAccount(ctx context.Context, id types.AccountID) (Account, error) {
	return c.fetchAccount(ctx, c.newAccountRead(id, nil, c.chain.getHeight()))
}

func (c *Client) fetchAccount(ctx context.Context, read quorumRead[*accountList]) (Account, error) {
	if err := c.checkReadKeys(); err != nil {
		return Account{}, err
	}
	list, err := read.fetchAnswer(ctx, c)
	if err != nil {
		return Account{}, err
	}
	return list.accounts[0], nil
}

// newAccountRead returns a read whose answer has exactly one account.
func (c *Client) newAccountRead(id types.AccountID, consistency *zuvarov1.ReadConsistency, minHeight types.Height) quorumRead[*accountList] {
	ownFirm := c.selectOwnFirm("")
	return newAccountsRead(ownFirm, 0, func(ctx context.Context, n *node) (*accountList, error) {
		isOwnNode := c.getQuorum(ownFirm).isOwnNode(n)
		if !isOwnNode {
			list, err := c.readAccounts(ctx, n, &zuvarov1.GetAccountsRequest{Ids: []uint64{uint64(id)}, Consistency: consistency, IncludeProof: true}, minHeight)
			if err != nil || len(list.accounts) > 0 {
				return list, err
			}
		}
		// Only this call tells a missing account from one that the client may not read.
		response, err := callAuthorized(ctx, c, n, n.Ledger.GetAccount, &zuvarov1.GetAccountRequest{Id: uint64(id), Consistency: consistency})
		if err != nil {
			return nil, err
		}
		if !isOwnNode {
			return nil, &NodeError{URL: n.URL, Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: fmt.Sprintf("account %d has no proof yet", id)}
		}
		account, err := newAccount(response.GetAccount(), response.GetHeight(), minHeight)
		return &accountList{accounts: []Account{account}, height: account.Height}, err
	})
}

// GetAccounts is GetAccount for many accounts, in the order of ids. It leaves out those that do not
// exist or that the client may not read. Beyond zuvarov1.MaxAccounts ids, the heights may differ.
func (c *Client) GetAccounts(ctx context.Context, ids []types.AccountID) ([]Account, error) {
	if err := c.checkReadKeys(); err != nil {
		return nil, err
	}
	ownFirm, minHeight := c.selectOwnFirm(""), c.chain.getHeight()
	requestedIDs := convertAccountIDs(ids)
	// The genesis accounts are leaves in order of id, so sorted ids need the fewest range proofs.
	chunks := slices.Collect(slices.Chunk(slices.Compact(slices.Sorted(slices.Values(requestedIDs))), zuvarov1.MaxAccounts))
	var provingNodes []*node
	if len(chunks) > 1 {
		measureRoundTrips(ctx, c.getReadNodes(ownFirm))
		var err error
		if provingNodes, err = c.selectProvingNodes(ctx, ownFirm); err != nil {
			return nil, err
		}
		minHeight = c.chain.getHeight()
	}
	lists := make([][]Account, len(chunks))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxAccountRequests)
	for chunkIndex, chunk := range chunks {
		group.Go(func() error {
			read := newAccountsRead(ownFirm, time.Duration(len(chunk))*accountReadTime, func(ctx context.Context, n *node) (*accountList, error) {
				return c.readAccounts(ctx, n, &zuvarov1.GetAccountsRequest{Ids: chunk, IncludeProof: !c.getQuorum(ownFirm).isOwnNode(n)}, minHeight)
			})
			if len(provingNodes) > 0 {
				first := chunkIndex % min(len(provingNodes), maxAccountRequests)
				single := request[*accountList]{
					getCandidates: func() []*node { return slices.Concat(provingNodes[first:], provingNodes[:first]) },
					workTime:      read.workTime, isCostly: true, send: read.send,
				}
				callContext, cancel := c.newCallContext(ctx)
				defer cancel()
				if list, err := single.runPass(callContext, c.pool); err == nil && list.isComplete {
					lists[chunkIndex] = list.accounts
					return nil
				}
			}
			list, err := read.fetchAnswer(ctx, c)
			if err == nil {
				lists[chunkIndex] = list.accounts
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return selectAccounts(slices.Concat(lists...), requestedIDs), nil
}

// selectProvingNodes returns the other firms' nodes, or none if an own node can answer. It first has a quorum raise the verified height
// to a current one, so that one complete proof from that height on needs no further copies.
func (c *Client) selectProvingNodes(ctx context.Context, ownFirm string) ([]*node, error) {
	quorum := c.getQuorum(ownFirm)
	nodes := slices.DeleteFunc(c.getReadNodes(ownFirm), func(n *node) bool { return !n.mayBeHealthy() })
	if slices.ContainsFunc(nodes, quorum.isOwnNode) || !quorum.isReachableBy(ctx, nodes) {
		return nil, nil
	}
	err := c.verifyCurrentCommit(ctx, ownFirm)
	return moveToFront(nodes, func(n *node) bool { return n.hasAnsweredSurvey.Load() }), err
}

// readAccounts asks n, and verifies the proof if message asks for one.
func (c *Client) readAccounts(ctx context.Context, n *node, message *zuvarov1.GetAccountsRequest, minHeight types.Height) (*accountList, error) {
	response, err := callAuthorized(ctx, c, n, n.Ledger.GetAccounts, message)
	if err != nil {
		return nil, err
	}
	if count := len(response.GetAccounts()); count > len(message.GetIds()) {
		return nil, fmt.Errorf("%w: %d accounts for %d ids", verify.ErrInvalid, count, len(message.GetIds()))
	}
	list := &accountList{accounts: make([]Account, len(response.GetAccounts())), height: types.Height(response.GetHeight())}
	for index, account := range response.GetAccounts() {
		if list.accounts[index], err = newAccount(account, response.GetHeight(), 0); err != nil {
			return nil, err
		}
	}
	if message.GetIncludeProof() {
		if err := c.verifyAccountList(ctx, n, list, response); err != nil {
			return nil, err
		}
		list.accounts = selectAccounts(list.accounts, message.GetIds())
		list.isComplete = list.isComplete && len(list.accounts) == len(message.GetIds())
		list.isOwnersAnswer = list.isComplete && c.firms[n.Firm] != nil &&
			!slices.ContainsFunc(list.accounts, func(account Account) bool { return account.Firm != n.Firm })
	}
	return list, checkReadHeight(response.GetHeight(), minHeight)
}

// verifyAccountList checks list against the proof in response, and sets the owners' names from it.
func (c *Client) verifyAccountList(ctx context.Context, n *node, list *accountList, response *zuvarov1.GetAccountsResponse) error {
	message := response.GetProof()
	confirmation, err := c.chain.verifyConfirmation(ctx, n, message.GetConfirmation())
	if err != nil {
		return err
	}
	proof, provenCount := &types.AccountsProof{AccountCount: message.GetAccountCount()}, 0
	copy(proof.RemainderHash[:], message.GetRemainderHash())
	list.isComplete = true
	for _, rangeMessage := range message.GetRanges() {
		count := len(rangeMessage.GetFirmIds())
		if count == 0 || count > len(list.accounts)-provenCount || len(rangeMessage.GetSalts()) != count*len(types.Salt{}) {
			return fmt.Errorf("%w: a range has %d owners and %d bytes of salts", verify.ErrInvalid, count, len(rangeMessage.GetSalts()))
		}
		proven := types.AccountRange{FirstIndex: rangeMessage.GetFirstIndex(), Accounts: make([]types.Account, count), Salts: make([]types.Salt, count)}
		if proven.Path, err = verify.DecodeHashes(rangeMessage.GetProof()); err != nil {
			return err
		}
		for offset, firmID := range rangeMessage.GetFirmIds() {
			account, owner, isNameProven := &list.accounts[provenCount], types.FirmID(min(firmID, math.MaxUint16)), false
			account.Firm, isNameProven = c.resolveFirmName(owner, account.Firm)
			proven.Accounts[offset] = types.Account{
				ID: account.ID, Firm: owner, Asset: account.Asset, Balance: account.Balance, Reserved: account.Reserved,
				IsClosed: response.GetAccounts()[provenCount].GetIsClosed(),
			}
			proven.Salts[offset] = types.Salt(rangeMessage.GetSalts()[offset*len(types.Salt{}):])
			list.isComplete, provenCount = list.isComplete && isNameProven, provenCount+1
		}
		proof.Ranges = append(proof.Ranges, proven)
	}
	if provenCount != len(list.accounts) || confirmation.GetHeight() != list.height {
		return fmt.Errorf("%w: the proof has %d accounts at height %d, expected %d at height %d",
			verify.ErrInvalid, provenCount, confirmation.GetHeight(), len(list.accounts), list.height)
	}
	if err := verify.VerifyAccounts(&confirmation.NextContext, proof); err != nil {
		return fmt.Errorf("%w: %w", verify.ErrInvalid, err)
	}
	return nil
}

// selectAccounts returns the element of accounts for each of ids that has one.
func selectAccounts(accounts []Account, ids []uint64) []Account {
	indexes := make(map[types.AccountID]int, len(accounts))
	for index := range accounts {
		indexes[accounts[index].ID] = index
	}
	selected := make([]Account, 0, len(accounts))
	for _, id := range ids {
		if index, isListed := indexes[types.AccountID(id)]; isListed {
			selected = append(selected, accounts[index])
		}
	}
	return selected
}

func newAccount(message *zuvarov1.Account, height uint64, minHeight types.Height) (Account, error) {
	asset, err := parseAsset(message.GetAsset(), message.GetDecimals())
	if err != nil {
		return Account{}, err
	}
	return Account{
		ID: types.AccountID(message.GetId()), Firm: message.GetFirm(), Asset: asset,
		Balance: types.Amount(message.GetBalanceMinorUnits()), Reserved: types.Amount(message.GetReservedMinorUnits()), Height: types.Height(height),
	}, checkReadHeight(height, minHeight)
}
