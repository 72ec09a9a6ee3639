package integration_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOwnNodeThatIsCutOffGivesNoStaleAnswer(t *testing.T) {
	c, post := startCluster(t, []string{"v0"}), newPostGroup()
	c.requireSuccess(c.Partition("v0"))
	first, err := c.newClient(0).ExecuteAction(t.Context(), getFirmName(0), "post", post)
	c.requireSuccess(errors.Join(err, first.Err))
	current := c.newClient(1)
	for current.GetVerifiedHeight() < first.Height+max(referenceWindow, types.Height(2*c.Genesis.Parameters.EpochLength)) {
		time.Sleep(50 * time.Millisecond)
		_, err := current.GetCommitProof(t.Context(), 0)
		c.requireSuccess(err)
	}
	epoch := c.Genesis.Parameters.EpochLength.GetEpoch(current.GetVerifiedHeight())

	checkpoint, err := c.newClient(0).GetCheckpoint(t.Context())
	if c.requireSuccess(err); checkpoint.Epoch < epoch {
		t.Errorf("the checkpoint has epoch %d, expected at least %d", checkpoint.Epoch, epoch)
	}
	if found, isDecided, err := c.newClient(0).FindActionResult(t.Context(), getFirmName(0), "post", post); !isDecided || found.Height != first.Height {
		t.Errorf("FindActionResult gives height %d and error %v, expected height %d", found.Height, err, first.Height)
	}
	drafter := c.newClient(0)
	signer, err := drafter.GetSigner(getFirmName(0))
	c.requireSuccess(err)
	draft, err := drafter.CreateGroupDraft(t.Context(), []client.DraftRow{
		{Signer: signer, Transfer: newRow(0, "a").Transfer}, {Signer: signer, Transfer: newRow(0, "b").Transfer},
	})
	if c.requireSuccess(err); draft.GetBody().CheckedHeight <= first.Height {
		t.Errorf("the draft has checked height %d, expected one near %d", draft.GetBody().CheckedHeight, current.GetVerifiedHeight())
	}

	config := c.loadFirmConfig()
	config.Endpoints = config.Endpoints[:1]
	isolated, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer isolated.Close()
	if _, err := isolated.ListEvidence(t.Context()); !errors.Is(err, client.ErrIncompleteEvidence) {
		t.Errorf("the evidence list of the isolated node has error %v, expected ErrIncompleteEvidence", err)
	}
}

func TestEvidenceListKeepsTheCasesOfAnOwnNodeThatIsCutOff(t *testing.T) {
	c := startCluster(t, []string{"v0"})
	c.waitForHeight(5)
	own := c.newClient(0)
	_, err := own.ListAssets(t.Context())
	c.requireSuccess(errors.Join(err, c.Partition("v0")))
	config := c.loadFirmConfig()
	config.Endpoints = config.Endpoints[:1]
	isolated, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer isolated.Close()
	forged := c.forgeCommit(own, 1, 99, func(header *types.Header) { header.Payload.Time++ })
	_, err = isolated.SubmitEvidence(t.Context(), []*zuvarov1.SubmitEvidenceRequest{{ProofFiles: []string{string(forged.Encode())}}})
	c.requireSuccess(err)
	if cases, err := c.newClient(0).ListEvidence(t.Context()); len(cases) == 0 {
		t.Errorf("the list is empty with error %v, expected the fork proof of v0", err)
	}
}

// writerFunc is an io.Writer.
type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestReadsAtTheEdgeOfWhatIsKnown(t *testing.T) {
	c := startCluster(t)
	config, err := client.LoadConfig(filepath.Join(c.Directory, devnet.ClientConfigFileName))
	c.requireSuccess(err)
	_, err = settleRows(t.Context(), c.newClient(0), "row-", 3, 0)
	c.requireSuccess(err)
	for name, check := range map[string]func(*cluster, client.Config){
		"marked reference":                  (*cluster).checkMarkedReference,
		"period that has just ended":        (*cluster).checkPeriodEnd,
		"balance before the opening":        (*cluster).checkBalanceBeforeOpening,
		"empty feed pages of one firm":      (*cluster).checkEmptyFeedPages,
		"feed during a backfill":            (*cluster).checkFeedDuringBackfill,
		"feed of a node without is_compact": (*cluster).checkPlainFeed,
		"several keys without a quorum":     (*cluster).checkSeveralKeysWithoutQuorum,
		"receipt of a group that expired":   (*cluster).checkExpiredGroup,
	} {
		t.Run(name, func(t *testing.T) { check(&cluster{Devnet: c.Devnet, t: t}, config) })
	}
}

func (c *cluster) openClient(config client.Config) *client.Client {
	opened, err := client.New(config, client.Options{Timeout: 30 * time.Second})
	c.requireSuccess(err)
	c.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (c *cluster) checkMarkedReference(client.Config) {
	payer, row := c.newClient(3), newRow(3, "2027/01/05")
	row.IsReferenceOriginal = true
	first, err := payer.Settle(c.t.Context(), row)
	c.requireSuccess(err)
	second, err := payer.Settle(c.t.Context(), newRow(3, "'2027/01/05"))
	if c.requireSuccess(err); !second[0].IsRepeat || second[0].Height != first[0].Height {
		c.t.Errorf("the marked row is %+v, expected a repeat of %+v", second[0], first[0])
	}
	open := &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 9002, Asset: usd}}}
	if result, isDecided, err := payer.FindActionResult(c.t.Context(), getFirmName(3), "2027/01/08", open); !isDecided || result.Status != client.StatusRefused {
		c.t.Errorf("the dry run of an action with a date as its reference gives %+v and the error %v, expected a refusal", result, err)
	}
}

func (c *cluster) checkPeriodEnd(client.Config) {
	reader := c.newClient(0)
	for range 10 {
		end := time.Now()
		statement, err := reader.GetStatement(c.t.Context(), 0, client.StatementRange{EndTime: end}, 0)
		c.requireSuccess(err)
		latest, err := reader.GetCommitProof(c.t.Context(), reader.GetVerifiedHeight())
		c.requireSuccess(err)
		if latestTime := latest.Header.Payload.Time.ToTime(); statement.IsProvisional || latestTime.Add(time.Millisecond).Before(end) {
			c.t.Fatalf("the statement until %v is provisional, or ended when the last known block had the time %v", end, latestTime)
		}
	}
	for range 10 {
		start := time.Now()
		statement, err := reader.GetStatement(c.t.Context(), 0, client.StatementRange{StartTime: start}, 0)
		c.requireSuccess(err)
		last, err := reader.GetCommitProof(c.t.Context(), statement.LastHeight)
		c.requireSuccess(err)
		if expected := (last.Header.Payload.Time + 1).ToTime(); statement.IsProvisional || !statement.EndTime.Equal(expected) || expected.Before(start) {
			c.t.Fatalf("the statement from %v is provisional or ends at %v, expected %v, which is not before its start", start, statement.EndTime, expected)
		}
	}
	for flag, value := range map[string]string{"--end": "2999-01-01", "--start": "2999-01-01", "--first-height": "999999999"} {
		_, warning := c.runCommand(0, "account", "statement", "0", flag, value, "--devnet", c.Directory)
		c.requireContains(warning, "Provisional")
	}
}

func (c *cluster) checkBalanceBeforeOpening(client.Config) {
	const id = 9001
	owner := c.newClient(0)
	opened, err := owner.ExecuteAction(c.t.Context(), getFirmName(0), "open", &action.OpenAccounts{Accounts: []action.NewAccount{{ID: id, Asset: usd}}})
	c.requireSuccess(errors.Join(err, opened.Err))
	c.waitForHeight(opened.Height + 1)
	if account, err := owner.GetBalance(c.t.Context(), id, opened.Height-1); !errors.Is(err, client.ErrNotFound) {
		c.t.Errorf("before its opening the account is %+v with the error %v, expected ErrNotFound", account, err)
	}
	_, err = owner.GetBalance(c.t.Context(), id, opened.Height)
	c.requireSuccess(err)
}

// Firm 1 answers at once with an empty page, firm 2 honestly, and firm 3 honestly but slowly.
func (c *cluster) checkEmptyFeedPages(config client.Config) {
	key := config.Keys[0]
	config.Keys, config.Endpoints = config.Keys[:1], nil
	for firm, intercept := range map[int]func(http.ResponseWriter, *http.Request) bool{
		1: func(writer http.ResponseWriter, _ *http.Request) bool {
			body, _ := proto.Marshal(&zuvarov1.ReadFeedResponse{NextCursor: &zuvarov1.Position{Height: 1}})
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(body)
			return true
		},
		2: nil,
		3: func(http.ResponseWriter, *http.Request) bool { time.Sleep(3 * time.Second); return false },
	} {
		endpoint := client.Endpoint{URL: c.startProxy(firm, key, "ReadFeed", intercept, nil), Firm: getFirmName(firm), TrustedBy: []string{client.AnyFirm}}
		config.Endpoints = append(config.Endpoints, endpoint)
	}
	reader := c.openClient(config)
	for range 5 {
		page, err := reader.ReadFeed(c.t.Context(), client.FeedRequest{Firm: key.Firm})
		if c.requireSuccess(err); len(page.Entries) > 0 {
			return
		}
	}
	c.t.Error("five reads of the feed returned no entry")
}

// checkPlainFeed has a node answer like one of release 0.4.0.
func (c *cluster) checkPlainFeed(config client.Config) {
	config.Keys = config.Keys[:1]
	expected, err := describeFeed(c.t.Context(), c.openClient(config))
	c.requireSuccess(err)
	config.Endpoints = []client.Endpoint{{IsOwn: true, URL: c.startProxy(0, config.Keys[0], "ReadFeed", func(_ http.ResponseWriter, request *http.Request) bool {
		const isCompactFalse = "\x30\x00" // The last value of a field counts.
		request.Body, request.ContentLength = io.NopCloser(io.MultiReader(request.Body, strings.NewReader(isCompactFalse))), -1
		return false
	}, nil)}}
	if actual, err := describeFeed(c.t.Context(), c.openClient(config)); err != nil || actual != expected || !strings.Contains(actual, "row-2") {
		c.t.Errorf("feed = %q (error: %v), expected %q", actual, err, expected)
	}
}

func (c *cluster) checkFeedDuringBackfill(config client.Config) {
	var requestCount atomic.Int64
	proxyURL := c.startProxy(0, config.Keys[0], "ReadFeed", func(writer http.ResponseWriter, request *http.Request) bool {
		isBackfilling := requestCount.Add(1) == 1
		if isBackfilling {
			writeError(writer, request, zuvarov1.ErrorCode_ERROR_CODE_HISTORY_UNAVAILABLE)
		}
		return isBackfilling
	}, nil)
	path := filepath.Join(c.Directory, "backfill.toml")
	c.requireSuccess(client.ConfigFile{
		GenesisPath: devnet.GenesisFileName, Endpoints: []client.Endpoint{{URL: proxyURL, IsOwn: true}},
		Keys: []client.KeyFile{{Firm: getFirmName(0), Path: filepath.Join("keys", getFirmName(0)+".key")}},
	}.Save(path))
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	var output, errorOutput bytes.Buffer
	stopAtOutput := writerFunc(func(data []byte) (int, error) { cancel(); return output.Write(data) })
	cli.Run(ctx, []string{"feed", "--firm", getFirmName(0), "--follow", "--json", "--config", path}, stopAtOutput, &errorOutput)
	c.requireContains(output.String()+errorOutput.String(), "Still trying", `"row-0"`)
}

func (c *cluster) checkSeveralKeysWithoutQuorum(config client.Config) {
	config.Keys, config.Endpoints = config.Keys[:2], config.Endpoints[:1]
	_, err := c.openClient(config).GetAccount(c.t.Context(), 0)
	c.requireSuccess(err)
}

func (c *cluster) checkExpiredGroup(client.Config) {
	poster, deadline := c.newClient(2), time.Now().Add(3*time.Second)
	posted, err := poster.ExecuteAction(c.t.Context(), getFirmName(2), "trade", &action.PostGroup{
		Deadline: types.Time(deadline.UnixMilli()),
		Rows:     []action.GroupRow{{Debit: 2, Credit: 3, Amount: 1, Asset: usd}, {Debit: 3, Credit: 2, Amount: 2, Asset: usd}},
	})
	c.requireSuccess(errors.Join(err, posted.Err))
	time.Sleep(time.Until(deadline))
	_, err = poster.GetStatement(c.t.Context(), 2, client.StatementRange{EndTime: time.Now()}, 0) // It waits for a block after the deadline.
	c.requireSuccess(err)
	result, err := poster.GetTransfer(c.t.Context(), getFirmName(2), "trade")
	c.requireSuccess(err)
	if result.GetOutcome().Status != types.StatusExpired {
		c.t.Errorf("the receipt of the expired group has the status %s", result.Status)
	}
}

func TestInvalidKeyOfOneFirmBlocksOnlyTheReadsOfThatFirm(t *testing.T) {
	c := startCluster(t)
	config := c.loadFirmConfig()
	config.Keys = append(config.Keys, client.FirmKey{Firm: getFirmName(1), PrivateKey: config.Keys[0].PrivateKey})
	reader, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer reader.Close()
	if account, err := reader.GetAccount(t.Context(), 0); err != nil || account.Balance != openingBalance {
		t.Errorf("account 0 has balance %d and error %v, expected %d", account.Balance, err, openingBalance)
	}
	if _, err := reader.GetConsortium(t.Context()); err != nil {
		t.Errorf("the consortium is not readable: %v", err)
	}
	if _, err := reader.GetAccount(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "is not a key of firm") {
		t.Errorf("account 1 has error %v, expected the refusal of the key", err)
	}
}
