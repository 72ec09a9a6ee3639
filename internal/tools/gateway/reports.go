package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxStatementEntries bounds a statement, which is held in memory so that its sum is checked before the first byte is sent.
const maxStatementEntries = 100_000

// maxBlockLead is more than the time of a block can be ahead of the gateway's clock.
const maxBlockLead = time.Hour

var errFutureStart = newBadRequestError("start is in the future, so the opening balance is not known")

type entryReport struct {
	Position     string     `json:"position"`
	Time         time.Time  `json:"time"`
	Account      string     `json:"account"`
	Direction    string     `json:"direction"`
	Amount       string     `json:"amount"`
	Asset        string     `json:"asset"`
	Counterparty string     `json:"counterparty,omitempty"`
	Firm         string     `json:"firm"`
	Reference    string     `json:"reference"`
	EndToEndID   string     `json:"end_to_end_id,omitempty"`
	MessageHash  types.Hash `json:"message_hash,omitzero"`
	TradeID      string     `json:"trade_id,omitempty"`
}

func convertEntries(entries []client.Entry, prefix string) []entryReport {
	reports := make([]entryReport, len(entries))
	for index, entry := range entries {
		reports[index] = entryReport{
			Position: prefix + iso20022.FormatPosition(entry.Position), Time: entry.Time.UTC(), Account: fmt.Sprint(entry.Account),
			Direction: (&types.Entry{IsDebit: entry.IsDebit}).GetDirection(), Amount: entry.Asset.FormatAmount(entry.Amount), Asset: entry.Asset.GetCode(),
			Firm: entry.Firm, Reference: entry.Reference, EndToEndID: entry.EndToEndID, MessageHash: entry.MessageHash, TradeID: entry.TradeID,
		}
		if entry.Counterparty != nil {
			reports[index].Counterparty = fmt.Sprint(*entry.Counterparty)
		}
	}
	return reports
}

func parseFormat(query url.Values) (isJSON bool, err error) {
	format := cmp.Or(query.Get("format"), "xml")
	if format != "xml" && format != "json" {
		return false, newBadRequestError("format is %.40q, expected xml or json", format)
	}
	return format == "json", nil
}

func newXMLResponse(body []byte, encodingErr error) (response, error) {
	if encodingErr != nil {
		return response{}, &requestError{http.StatusUnprocessableEntity, fmt.Errorf("%w; ask with format=json", encodingErr)}
	}
	return response{contentType: xmlType, body: body}, nil
}

// parseTime returns the zero time for an absent parameter.
func parseTime(query url.Values, name string) (time.Time, error) {
	if !query.Has(name) {
		return time.Time{}, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if value, err := time.Parse(layout, query.Get(name)); err == nil && value.Unix() > 0 && value.UTC().Year() <= 9999 {
			return value, nil
		}
	}
	return time.Time{}, newBadRequestError("%s is %.40q, expected a date or an RFC 3339 time after 1970, with %%2B for a plus sign", name, query.Get(name))
}

func (g *gateway) handleStatement(request *exchange) (response, error) {
	ctx, query := request.Context(), request.URL.Query()
	id, idErr := parseAccountID("account", query.Get("account"))
	start, startErr := parseTime(query, "start")
	end, endErr := parseTime(query, "end")
	isJSON, formatErr := parseFormat(query)
	if err := cmp.Or(idErr, startErr, endErr, formatErr); err != nil {
		return response{}, err
	}
	if !end.IsZero() && !start.Before(end) {
		return response{}, newBadRequestError("start is not before end, which is excluded; one day is start=2027-01-31&end=2027-02-01")
	}
	if time.Until(start) > maxBlockLead {
		return response{}, errFutureStart
	}
	if err := g.checkOwnership(ctx, id); err != nil {
		return response{}, err
	}
	source, err := g.Client.GetStatement(ctx, id, client.StatementRange{StartTime: start, EndTime: end}, 0)
	if errors.Is(err, client.ErrBeforeGenesis) {
		return response{}, newBadRequestError("%w", err)
	} else if err != nil {
		return response{}, err
	}
	statement := iso20022.Statement{
		Opening: source.Opening, Closing: source.Closing, StartTime: start, EndTime: source.EndTime, IsProvisional: source.IsProvisional, EntryPrefix: g.chainTag.entryPrefix,
	}
	if start.After(statement.EndTime) {
		return response{}, errFutureStart
	}
	if start.IsZero() {
		statement.StartTime = slices.MinFunc([]time.Time{g.Client.GetGenesis().Time.ToTime(), statement.EndTime}, time.Time.Compare)
	}
	for line, err := range source.ReadLines(ctx) {
		if err != nil {
			return response{}, err
		}
		if err := g.reserveReport(request, len(statement.Entries)+1); err != nil {
			return response{}, err
		}
		if statement.Entries = append(statement.Entries, line.Entry); len(statement.Entries) > maxStatementEntries {
			return response{}, &requestError{http.StatusUnprocessableEntity, fmt.Errorf("the statement exceeds %d entries; ask for a shorter period", maxStatementEntries)}
		}
	}
	if !isJSON {
		return newXMLResponse(statement.Encode(time.Now()))
	}
	asset := source.Closing.Asset
	return newJSONResponse(http.StatusOK, map[string]any{
		"account": fmt.Sprint(id), "asset": asset.GetCode(), "is_provisional": source.IsProvisional, "entries": convertEntries(statement.Entries, statement.EntryPrefix),
		"opening_balance": asset.FormatAmount(source.Opening.Balance), "closing_balance": asset.FormatAmount(source.Closing.Balance),
	}), nil
}

func (g *gateway) handleNotifications(request *exchange) (answer response, err error) {
	isJSON, err := parseFormat(request.URL.Query())
	if err != nil {
		return response{}, err
	}
	cursor, err := g.chainTag.parseCursor(request.URL.Query())
	if err != nil {
		return response{}, err
	}
	// Consumers that follow the chain have the same cursor, and share one read. No caller can cancel it for the others.
	select {
	case read := <-g.feedReads.DoChan(fmt.Sprint(cursor, isJSON), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), g.Timeout)
		defer cancel()
		return g.readNotifications(ctx, cursor, isJSON)
	}):
		answer, _ = read.Val.(response)
		return answer, read.Err
	case <-request.Context().Done():
		return response{}, fmt.Errorf("read the feed: %w", client.ErrTimeout)
	}
}

func (g *gateway) readNotifications(ctx context.Context, cursor types.Position, isJSON bool) (answer response, err error) {
	if err := g.feedSlots.Acquire(ctx, 1); err != nil {
		return response{}, fmt.Errorf("the gateway is busy with notifications at other cursors: %w", err)
	}
	defer g.feedSlots.Release(1)
	page, err := g.readFeed(ctx, client.FeedRequest{Firm: g.Firm, Cursor: cursor, Follow: true})
	if err != nil {
		return response{}, err
	}
	tag := g.chainTag
	entries := make([]client.Entry, len(page.Entries))
	for index := range entries {
		entries[index] = page.Entries[index].Entry
	}
	switch {
	case len(entries) == 0:
		answer.statusCode = http.StatusNoContent
	case isJSON:
		answer = newJSONResponse(http.StatusOK, map[string]any{"entries": convertEntries(entries, tag.entryPrefix)})
	default:
		answer, err = newXMLResponse(iso20022.EncodeNotification(entries, tag.entryPrefix, time.Now()))
	}
	answer.nextCursor = tag.formatCursor(page.NextCursor)
	return answer, err
}
