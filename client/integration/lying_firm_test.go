package integration_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// readCase is one read of firm 0. read returns a text of everything that it tells the caller.
type readCase struct {
	name string
	// response has the type of the API response that the lying firm falsifies.
	response proto.Message
	read     func(context.Context, *client.Client) (string, error)
}

func (r readCase) getMethod() string {
	return strings.TrimSuffix(string(r.response.ProtoReflect().Descriptor().Name()), "Response")
}

// describeAnswer also turns ErrNotFound into a text.
func (r readCase) describeAnswer(ctx context.Context, reader *client.Client) (string, error) {
	text, err := r.read(ctx, reader)
	if errors.Is(err, client.ErrNotFound) {
		return "not found", nil
	}
	return text, err
}

// lie is how a firm answers: with silence, with an error code, or with a response that falsify has changed.
type lie struct {
	name     string
	isSilent bool
	code     zuvarov1.ErrorCode
	falsify  func(protoreflect.Message)
}

// falseOffset is added to a number. No test reaches this height.
const falseOffset = 1 << 20

// listLies returns changes of every field of sample. In a list it changes the first element.
func listLies(sample protoreflect.Message) (lies []lie) {
	for index := range sample.Descriptor().Fields().Len() {
		field := sample.Descriptor().Fields().Get(index)
		addLie := func(name string, falsify func(protoreflect.Message)) {
			lies = append(lies, lie{name: string(field.Name()) + name, falsify: func(message protoreflect.Message) {
				if message.Has(field) || !sample.Has(field) {
					falsify(message)
				}
			}})
		}
		if sample.Has(field) {
			addLie(" cleared", func(message protoreflect.Message) { message.Clear(field) })
		}
		switch {
		case field.IsMap() || (!sample.Has(field) && (field.IsList() || field.Message() != nil)):
		case field.IsList():
			getList := func(message protoreflect.Message) protoreflect.List { return message.Mutable(field).List() }
			addLie(" truncated", func(message protoreflect.Message) { getList(message).Truncate(getList(message).Len() - 1) })
			addLie(" extended", func(message protoreflect.Message) { getList(message).Append(getList(message).Get(0)) })
			if field.Message() == nil {
				addLie("[0] changed", func(message protoreflect.Message) { getList(message).Set(0, falsifyValue(getList(message).Get(0))) })
				continue
			}
			for _, inner := range listLies(sample.Get(field).List().Get(0).Message()) {
				addLie("[0]."+inner.name, func(message protoreflect.Message) { inner.falsify(getList(message).Get(0).Message()) })
			}
		case field.Message() != nil:
			for _, inner := range listLies(sample.Get(field).Message()) {
				addLie("."+inner.name, func(message protoreflect.Message) { inner.falsify(message.Mutable(field).Message()) })
			}
		default:
			addLie(" changed", func(message protoreflect.Message) { message.Set(field, falsifyValue(message.Get(field))) })
		}
	}
	return lies
}

func falsifyValue(value protoreflect.Value) protoreflect.Value {
	switch typed := value.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!typed)
	case uint32:
		return protoreflect.ValueOf(typed + 1)
	case uint64:
		return protoreflect.ValueOf(typed + falseOffset)
	case int64:
		return protoreflect.ValueOf(typed + falseOffset)
	case string:
		return protoreflect.ValueOf("EUR")
	}
	changed := append(slices.Clone(value.Bytes()), 0)[:max(len(value.Bytes()), 1)]
	changed[len(changed)-1]++
	return protoreflect.ValueOf(changed)
}

// lyingFirm serves one readCase through proxies. Firm 1 has two endpoints that lie, and firms 2 and 3 are
// honest but fail until the client has had the lie. Firm 0 has no endpoint.
type lyingFirm struct {
	readCase
	config  client.Config
	lie     atomic.Pointer[lie]
	hasLied atomic.Bool
	// sample is the latest true response.
	sample atomic.Pointer[proto.Message]
}

func (c *cluster) startLyingFirm(key client.FirmKey, read readCase) *lyingFirm {
	f := &lyingFirm{readCase: read, config: client.Config{Genesis: c.Genesis, Keys: []client.FirmKey{key}}}
	for _, firm := range []int{1, 1, 2, 3} {
		nodeIndex, intercept, rewrite := firm, f.delayHonestAnswer, (func([]byte) ([]byte, error))(nil)
		if firm == 1 {
			// A conviction leaves v1 behind, and the client would then ignore its lies.
			nodeIndex, intercept, rewrite = 0, f.writeFalseError, f.falsifyResponse
		}
		proxyURL := c.startProxy(nodeIndex, key, read.getMethod(), intercept, rewrite)
		f.config.Endpoints = append(f.config.Endpoints, client.Endpoint{URL: proxyURL, Firm: getFirmName(firm), TrustedBy: []string{client.AnyFirm}})
	}
	return f
}

func writeError(writer http.ResponseWriter, request *http.Request, code zuvarov1.ErrorCode) {
	err := connect.NewError(connect.CodeFailedPrecondition, errors.New(path.Base(request.URL.Path)))
	detail, _ := connect.NewErrorDetail(&zuvarov1.Error{Code: code})
	err.AddDetail(detail)
	_ = connect.NewErrorWriter().Write(writer, request, err) // The client may have left.
}

func (f *lyingFirm) delayHonestAnswer(writer http.ResponseWriter, request *http.Request) bool {
	if f.hasLied.Load() {
		return false
	}
	writeError(writer, request, zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND)
	return true
}

func (f *lyingFirm) writeFalseError(writer http.ResponseWriter, request *http.Request) bool {
	told := f.lie.Load()
	f.hasLied.Store(true)
	if told.isSilent {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	} else if told.code != 0 {
		writeError(writer, request, told.code)
	}
	return told.isSilent || told.code != 0
}

func (f *lyingFirm) falsifyResponse(body []byte) ([]byte, error) {
	message := f.response.ProtoReflect().New().Interface()
	if err := proto.Unmarshal(body, message); err != nil {
		return nil, err
	}
	f.sample.Store(new(proto.Clone(message)))
	if falsify := f.lie.Load().falsify; falsify != nil {
		falsify(message.ProtoReflect())
	}
	return proto.Marshal(message)
}

// readWithLie reads through a new client, which has verified nothing.
func (f *lyingFirm) readWithLie(ctx context.Context, told lie) (string, error) {
	f.lie.Store(&told)
	f.hasLied.Store(false)
	reader, err := client.New(f.config, client.Options{Timeout: 30 * time.Second})
	if err != nil {
		return "", err
	}
	defer reader.Close()
	return f.describeAnswer(ctx, reader)
}

// recordSample returns a true response of the lying firm, or nil if that is an error.
func (f *lyingFirm) recordSample(t *testing.T) proto.Message {
	for range 3 { // The client may cancel its request to the lying firm.
		if _, err := f.readWithLie(t.Context(), lie{}); err != nil {
			t.Fatalf("%s: %v", f.name, err)
		}
		if sample := f.sample.Swap(nil); sample != nil {
			return *sample
		}
	}
	return nil
}

// runLies checks in a subtest that every lie leaves the answer that own gets. staleResponse may be nil.
func (f *lyingFirm) runLies(t *testing.T, own *client.Client, staleResponse proto.Message) {
	t.Run(f.name, func(t *testing.T) {
		t.Parallel()
		expected, err := f.describeAnswer(t.Context(), own)
		if err != nil {
			t.Fatal(err)
		}
		lies := listOmissionLies(f.response)
		for code := range zuvarov1.ErrorCode(len(zuvarov1.ErrorCode_name)) {
			lies = append(lies, lie{name: code.String(), code: code})
		}
		if f.name != "past proof" { // The client allows that replay 10 s before it asks another node.
			lies = append(lies, lie{name: "silence", isSilent: true})
		}
		if staleResponse != nil {
			lies = append(lies, newReplayLie("an earlier true response", staleResponse))
		}
		if sample := f.recordSample(t); sample != nil {
			lies = append(lies, listLies(sample.ProtoReflect())...)
		}
		for _, told := range lies {
			if actual, err := f.readWithLie(t.Context(), told); err != nil || actual != expected {
				t.Errorf("with %s, the answer is %.200q (error: %v), expected %.200q", told.name, actual, err, expected)
			}
		}
		t.Logf("checked %d lies", len(lies))
	})
}

func newReplayLie(name string, response proto.Message) lie {
	return lie{name: name, falsify: func(message protoreflect.Message) {
		proto.Reset(message.Interface())
		proto.Merge(message.Interface(), response)
	}}
}

// describeAccounts names a height only if it is outside the range in which the test leaves the accounts unchanged.
func describeAccounts(minHeight types.Height, accounts ...client.Account) string {
	for index := range accounts {
		if height := accounts[index].Height; height >= minHeight && height < falseOffset {
			accounts[index].Height = 0
		} else {
			accounts[index].Height++
		}
	}
	return fmt.Sprint(accounts)
}

func describeFullEntry(entry client.Entry) string {
	text, err := json.Marshal(entry)
	return fmt.Sprintln(string(text), err)
}

func describeStatement(ctx context.Context, reader *client.Client, bounds client.StatementRange, minHeight types.Height) (string, error) {
	statement, err := reader.GetStatement(ctx, 0, bounds, 3)
	if err != nil {
		return "", err
	}
	text := fmt.Sprintln(statement.FirstHeight, statement.Opening, describeAccounts(minHeight, statement.Closing), statement.LastHeight == statement.Closing.Height)
	for line, err := range statement.ReadLines(ctx) {
		if err != nil {
			return "", err
		}
		text += describeFullEntry(line.Entry)
	}
	return text, nil
}

func describeFeed(ctx context.Context, reader *client.Client) (text string, err error) {
	const maxPageCount = 200
	request := client.FeedRequest{Firm: getFirmName(0)}
	for range maxPageCount {
		page, err := reader.ReadFeed(ctx, request)
		if err != nil {
			return "", err
		}
		for _, entry := range page.Entries {
			text += describeFullEntry(entry.Entry)
		}
		if request.Cursor = page.NextCursor; page.IsCurrent {
			return fmt.Sprint(text, page.NextCursor.Height < falseOffset), nil
		}
	}
	return "", fmt.Errorf("the feed is not current after %d pages", maxPageCount)
}

func describeState(response interface{ GetHeight() uint64 }, content proto.Message, err error) (string, error) {
	if consortium, isConsortium := content.(*zuvarov1.Consortium); isConsortium && consortium != nil {
		consortium.FirstUnexpiredHeight /= falseOffset // It rises with the epochs.
	}
	return fmt.Sprint(response.GetHeight() < falseOffset, protojson.Format(content)), err
}

// listReadCases returns every read of the SDK. No balance changes after *lastHeight.
func listReadCases(first client.Result, lastHeight *types.Height) []readCase {
	type sdk = *client.Client
	type ctx = context.Context
	describeResult := func(result client.Result, err error) (string, error) {
		return fmt.Sprint(result.Status, result.Height, result.Index, result.GetOutcome()), err
	}
	describeAccount := func(account client.Account, err error) (string, error) {
		return describeAccounts(*lastHeight, account), err
	}
	proveBalance := func(height types.Height) func(ctx, sdk) (string, error) {
		return func(ctx ctx, c sdk) (string, error) {
			account, _, err := c.ProveBalance(ctx, 0, height)
			return describeAccount(account, err)
		}
	}
	readStatement := func(bounds client.StatementRange) func(ctx, sdk) (string, error) {
		return func(ctx ctx, c sdk) (string, error) { return describeStatement(ctx, c, bounds, *lastHeight) }
	}
	return []readCase{
		{"account", new(zuvarov1.GetAccountsResponse), func(ctx ctx, c sdk) (string, error) { return describeAccount(c.GetAccount(ctx, 0)) }},
		{"accounts", new(zuvarov1.GetAccountsResponse), func(ctx ctx, c sdk) (string, error) {
			accounts, err := c.GetAccounts(ctx, []types.AccountID{99, 0, 1, 0})
			return describeAccounts(*lastHeight, accounts...), err
		}},
		{"missing account", new(zuvarov1.GetAccountResponse), func(ctx ctx, c sdk) (string, error) { return describeAccount(c.GetAccount(ctx, 99)) }},
		{"past balance", new(zuvarov1.GetBalanceResponse), func(ctx ctx, c sdk) (string, error) { return describeAccount(c.GetBalance(ctx, 0, first.Height)) }},
		{"current proof", new(zuvarov1.GetBalanceResponse), proveBalance(0)},
		{"past proof", new(zuvarov1.GetBalanceResponse), proveBalance(first.Height)},
		{"statement", new(zuvarov1.GetStatementResponse), readStatement(client.StatementRange{})},
		{"statement until a future time", new(zuvarov1.GetStatementResponse), readStatement(client.StatementRange{EndTime: time.Now().Add(time.Hour)})},
		{"feed", new(zuvarov1.ReadFeedResponse), describeFeed},
		{"transfer", new(zuvarov1.GetTransferResponse), func(ctx ctx, c sdk) (string, error) {
			return describeResult(c.GetTransfer(ctx, getFirmName(0), "early-0"))
		}},
		{"transfer at a position", new(zuvarov1.GetTransferResponse), func(ctx ctx, c sdk) (string, error) {
			return describeResult(c.GetTransferAt(ctx, types.Position{Height: first.Height, Index: first.Index}))
		}},
		{"missing transfer", new(zuvarov1.GetTransferResponse), func(ctx ctx, c sdk) (string, error) {
			return describeResult(c.GetTransfer(ctx, getFirmName(0), "none"))
		}},
		{"assets", new(zuvarov1.ListAssetsResponse), func(ctx ctx, c sdk) (string, error) {
			assets, err := c.ListAssets(ctx)
			return fmt.Sprint(assets), err
		}},
		{"latest commit", new(zuvarov1.GetCommitResponse), func(ctx ctx, c sdk) (string, error) {
			file, err := c.GetCommitProof(ctx, 0)
			return fmt.Sprint(err == nil && file.GetHeight() >= *lastHeight), err
		}},
		{"consortium", new(zuvarov1.GetConsortiumResponse), func(ctx ctx, c sdk) (string, error) {
			response, err := c.GetConsortium(ctx)
			return describeState(response, response.GetConsortium(), err)
		}},
		{"groups", new(zuvarov1.ListGroupsResponse), func(ctx ctx, c sdk) (string, error) {
			response, err := c.ListGroups(ctx, &zuvarov1.ListGroupsRequest{IncludeEnded: true})
			return describeState(response, &zuvarov1.ListGroupsResponse{Groups: response.GetGroups()}, err)
		}},
		{"preview", new(zuvarov1.PreviewActionResponse), func(ctx ctx, c sdk) (string, error) {
			response, err := c.PreviewAction(ctx, getFirmName(0), "preview", newPostGroup())
			return describeState(response, &zuvarov1.PreviewActionResponse{Status: response.GetStatus(), Reason: response.GetReason(), Tally: response.GetTally()}, err)
		}},
	}
}

func newPostGroup() *action.PostGroup {
	return &action.PostGroup{Deadline: types.Time(time.Now().Add(time.Hour).UnixMilli()), Rows: []action.GroupRow{
		{Debit: 0, Credit: 1, Amount: 1, Asset: usd}, {Debit: 1, Credit: 0, Amount: 2, Asset: usd},
	}}
}

// listOmissionLies returns lies that keep a response consistent in itself.
func listOmissionLies(response proto.Message) []lie {
	switch response.(type) {
	case *zuvarov1.ReadFeedResponse:
		return []lie{{name: "entries omitted with their proof", falsify: func(message protoreflect.Message) {
			if page := message.Interface().(*zuvarov1.ReadFeedResponse); len(page.FeedBlocks) > 0 {
				page.FeedBlocks = page.FeedBlocks[1:]
			}
		}}, {name: "the other firm's side of a transfer", falsify: func(message protoreflect.Message) {
			if page := message.Interface().(*zuvarov1.ReadFeedResponse); len(page.FeedBlocks) > 0 {
				page.FeedBlocks[0].Sides[0] = zuvarov1.GetFeedSide(false)
			}
		}}, newReplayLie("no progress", &zuvarov1.ReadFeedResponse{NextCursor: &zuvarov1.Position{Height: 1}})}
	case *zuvarov1.GetStatementResponse:
		return []lie{{name: "an entry omitted from the opening balance on", falsify: func(message protoreflect.Message) {
			if page := message.Interface().(*zuvarov1.GetStatementResponse); page.NextCursor != nil {
				page.Entries = page.Entries[1:]
				page.Opening.BalanceMinorUnits--
			}
		}}}
	case *zuvarov1.GetAccountResponse:
		return []lie{newReplayLie("an invented account", &zuvarov1.GetAccountResponse{Height: 1, Account: &zuvarov1.Account{Id: 99, Asset: "USD"}})}
	}
	return nil
}

// startEvidenceCases gets an equivocation of v1 committed, and returns the calls about it. Firm 1 thus lies about its own offense.
func (c *cluster) startEvidenceCases(own *client.Client, key client.FirmKey) (firms []*lyingFirm) {
	home, err := config.LoadHome(c.GetHomeDirectory("v1"))
	c.requireSuccess(err)
	var votes []types.SignedStatement
	for value := range byte(2) {
		statement := types.Statement{Type: types.Prevote, Height: falseOffset, ParentTime: types.MaxExactInteger, ValueHash: types.Hash{value}}
		signature := home.ValidatorKey.Sign(statement.GetSigningBytes(c.Genesis.GetChainID()))
		votes = append(votes, types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: types.NewBitmap(firmCount, 1), Signature: signature}})
	}
	submitted, err := own.SubmitEvidence(c.t.Context(), client.NewVoteRequests(votes))
	if err != nil || len(submitted.GetCases()) != 1 {
		c.t.Fatalf("the submission revealed %v (error: %v), expected one case", submitted, err)
	}
	for {
		cases, err := own.ListEvidence(c.t.Context())
		c.requireSuccess(err)
		if committedHeight := types.Height(cases[0].GetCommittedHeight()); committedHeight > 0 {
			c.waitForHeight(committedHeight + 3)
			break
		}
		c.waitForHeight(own.GetVerifiedHeight() + 1)
		_, err = own.GetCommitProof(c.t.Context(), 0)
		c.requireSuccess(err)
	}
	found := submitted.GetCases()[0]
	for _, read := range []readCase{
		{"evidence list", new(zuvarov1.ListEvidenceResponse), func(ctx context.Context, reader *client.Client) (string, error) {
			cases, err := reader.ListEvidence(ctx)
			return fmt.Sprint(cases), err
		}},
		{"evidence export", new(zuvarov1.ExportEvidenceResponse), func(ctx context.Context, reader *client.Client) (string, error) {
			file, err := reader.ExportEvidence(ctx, found.GetId())
			return string(file), err
		}},
		{"evidence submit", new(zuvarov1.SubmitEvidenceResponse), func(ctx context.Context, reader *client.Client) (string, error) {
			response, err := reader.SubmitEvidence(ctx, []*zuvarov1.SubmitEvidenceRequest{{ProofFiles: []string{found.GetProofFile()}}})
			for _, result := range response.GetCases() {
				if (result.State == "verified" && result.CommittedHeight == 0) || (result.State == "committed" && result.CommittedHeight > 0 && result.CommittedHeight < falseOffset) {
					result.State, result.CommittedHeight = "true", 0
				}
			}
			return fmt.Sprint(response.GetCases()), err
		}},
	} {
		firms = append(firms, c.startLyingFirm(key, read))
	}
	return firms
}

func TestOneLyingFirmNeitherFalsifiesNorBlocksARead(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	own, key := c.newClient(0), c.loadFirmConfig().Keys[0]
	early, err := settleRows(ctx, own, "early-", 2, 0)
	c.requireSuccess(err)
	var lastHeight types.Height
	var firms []*lyingFirm
	for _, read := range listReadCases(early[0], &lastHeight) {
		firms = append(firms, c.startLyingFirm(key, read))
	}
	staleResponses := map[*lyingFirm]proto.Message{}
	for _, f := range firms {
		staleResponses[f] = f.recordSample(t)
	}
	_, err = own.ExecuteAction(ctx, getFirmName(0), "group", newPostGroup())
	c.requireSuccess(err)
	late, err := settleRows(ctx, own, "late-", 2, 0)
	c.requireSuccess(err)
	lastHeight = max(late[0].Height, late[1].Height)
	c.waitForHeight(lastHeight + 3)

	for _, f := range firms {
		f.runLies(t, own, staleResponses[f])
	}
}

func TestOneFirmCannotShowAnotherOutcomeOfASettledGroup(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	own, post := c.newClient(0), newPostGroup()
	posted, err := own.ExecuteAction(ctx, getFirmName(0), "trade", post)
	c.requireSuccess(err)
	approved, err := c.newClient(1).ExecuteAction(ctx, getFirmName(1), "approval", &action.ApproveGroup{Group: post.GetID(0, "trade")})
	c.requireSuccess(err)
	f := c.startLyingFirm(c.loadFirmConfig().Keys[0], readCase{"trade", new(zuvarov1.GetTransferResponse), func(ctx context.Context, reader *client.Client) (string, error) {
		result, err := reader.GetTransfer(ctx, getFirmName(0), "trade")
		return fmt.Sprint(result.Status, " ", result.Height, " ", result.Index), err
	}})
	expected := fmt.Sprint(client.StatusSettled, " ", approved.Height, " ", approved.Index+1)
	for name, position := range map[string]*zuvarov1.Position{
		"the posting":    {Height: uint64(posted.Height), Index: posted.Index},
		"the second row": {Height: uint64(approved.Height), Index: approved.Index + 2},
	} {
		response, err := client.RunAuthorizedRead(ctx, own, 0, &zuvarov1.GetTransferRequest{Position: position}, readTransfer)
		c.requireSuccess(err)
		if actual, err := f.readWithLie(ctx, newReplayLie(name, response)); err != nil || actual != expected {
			t.Errorf("with the receipt of %s, the answer is %q (error: %v), expected %q", name, actual, err, expected)
		}
	}
}

func TestAccusedFirmNeitherHidesNorAltersEvidence(t *testing.T) {
	c := startCluster(t)
	own := c.newClient(0)
	for _, f := range c.startEvidenceCases(own, c.loadFirmConfig().Keys[0]) {
		f.runLies(t, own, nil)
	}
}

func TestAuditorAcceptsOnlyProofsFromUntrustedEndpoints(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	own := c.newClient(0)
	results, err := settleRows(ctx, own, "early-", 1, 0)
	c.requireSuccess(err)
	c.waitForHeight(results[0].Height + 3)
	config, err := client.LoadConfig(filepath.Join(c.Directory, devnet.ClientConfigFileName))
	c.requireSuccess(err)
	config.Keys = config.Keys[firmCount:]
	for index := range config.Endpoints {
		config.Endpoints[index].TrustedBy = nil
	}
	auditor, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer auditor.Close()
	provenReads := []string{"account", "past balance", "current proof", "past proof", "transfer", "transfer at a position", "latest commit"}
	for _, read := range listReadCases(results[0], &results[0].Height) {
		if read.name == "preview" {
			continue // It needs a firm's key.
		}
		expected, err := read.describeAnswer(ctx, own)
		c.requireSuccess(err)
		actual, err := read.describeAnswer(ctx, auditor)
		if !slices.Contains(provenReads, read.name) {
			if !errors.Is(err, client.ErrNoQuorum) {
				t.Errorf("%s is %q (error: %v), expected %v", read.name, actual, err, client.ErrNoQuorum)
			}
		} else if err != nil || actual != expected {
			t.Errorf("%s is %q (error: %v), expected %q", read.name, actual, err, expected)
		}
	}
}

func TestOneFirmCannotRefuseAnActionWithTheReceiptOfItsEffect(t *testing.T) {
	c, post := startCluster(t), newPostGroup()
	rerun := readCase{"post", new(zuvarov1.CheckReferencesResponse), func(ctx context.Context, sender *client.Client) (string, error) {
		result, err := sender.ExecuteAction(ctx, getFirmName(0), "trade", post)
		return fmt.Sprint(result.Status, " ", result.Err), err
	}}
	_, err := rerun.read(t.Context(), c.newClient(0))
	c.requireSuccess(err)
	approved, err := c.newClient(1).ExecuteAction(t.Context(), getFirmName(1), "approval", &action.ApproveGroup{Group: post.GetID(0, "trade")})
	c.requireSuccess(err)

	key := c.loadFirmConfig().Keys[0]
	f := c.startLyingFirm(key, rerun)
	// The honest firms answer after the client has verified the receipt of the false position.
	for firm := 2; firm < firmCount; firm++ {
		f.config.Endpoints[firm].URL = c.startProxy(firm, key, rerun.getMethod(), func(http.ResponseWriter, *http.Request) bool {
			time.Sleep(3 * time.Second)
			return false
		}, nil)
	}
	actual, err := f.readWithLie(t.Context(), lie{falsify: func(message protoreflect.Message) {
		for _, used := range message.Interface().(*zuvarov1.CheckReferencesResponse).UsedReferences {
			used.Position = &zuvarov1.Position{Height: uint64(approved.Height), Index: approved.Index + 2}
		}
	}})
	if expected := client.StatusSettled + " <nil>"; err != nil || actual != expected {
		t.Errorf("the rerun gives %q and error %v, expected %q", actual, err, expected)
	}
}

func TestPayerCannotShowThePayeeAnotherLeg(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	payer := c.newClient(1)
	post := &action.PostInstruction{Deadline: newPostGroup().Deadline, Rows: []action.GroupRow{{Debit: 1, Credit: 2, Amount: 9, Asset: usd}, {Debit: 1, Credit: 0, Amount: 1, Asset: usd}}}
	_, err := payer.ExecuteAction(ctx, getFirmName(1), "invoice", post)
	c.requireSuccess(err)
	firstLeg, err := client.RunAuthorizedRead(ctx, payer, 0, &zuvarov1.GetTransferRequest{Firm: getFirmName(1), Reference: "invoice"}, readTransfer)
	c.requireSuccess(err)
	f := c.startLyingFirm(c.loadFirmConfig().Keys[0], readCase{"invoice", new(zuvarov1.GetTransferResponse), func(ctx context.Context, reader *client.Client) (string, error) {
		result, err := reader.GetTransfer(ctx, getFirmName(1), "invoice")
		if err != nil {
			return "", err
		}
		return fmt.Sprint(result.GetOutcome().Transfer.Amount), nil
	}})
	if actual, err := f.readWithLie(ctx, newReplayLie("the first leg", firstLeg)); err != nil || actual != "1" {
		t.Errorf("the payee reads the amount %q (error: %v), expected its own leg of 1", actual, err)
	}
}
