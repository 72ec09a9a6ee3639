package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/payment"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const maxPaymentBytes = 4096

var (
	requiredFields = []string{"reference", "debit_account", "credit_account", "amount", "asset"}
	booleanFields  = []string{"wait", "reserve"}
	paymentFields  = slices.Concat(requiredFields, []string{"credit_firm", "deadline", "end_to_end_id", "message_hash"}, booleanFields)
)

// paymentReport is the JSON form of a result. The fields from Position on are those of the receipt.
type paymentReport struct {
	Reference     string `json:"reference"`
	Status        string `json:"status"`
	IsRepeat      bool   `json:"is_repeat,omitempty"`
	Detail        string `json:"detail,omitempty"`
	Position      string `json:"position,omitempty"`
	DebitAccount  string `json:"debit_account,omitempty"`
	CreditAccount string `json:"credit_account,omitempty"`
	Amount        string `json:"amount,omitempty"`
	Asset         string `json:"asset,omitempty"`
	// Deadline is set while the payment waits.
	Deadline time.Time `json:"deadline,omitzero"`
}

// decodePayment reads tokens, because json.Unmarshal would take the last of two amounts.
func decodePayment(data []byte) (map[string]string, error) {
	decoder, fields := json.NewDecoder(bytes.NewReader(data)), map[string]string{}
	if start, _ := decoder.Token(); start != json.Delim('{') || !json.Valid(data) {
		return nil, errors.New("the body is not one JSON object")
	}
	for decoder.More() {
		key, _ := decoder.Token()
		value, _ := decoder.Token()
		name, _ := key.(string)
		text, _ := value.(string)
		if !slices.Contains(paymentFields, name) || fields[name] != "" {
			return nil, fmt.Errorf("the field %.40q is unknown or repeated; expected only %q", name, paymentFields)
		}
		if slices.Contains(booleanFields, name) {
			isSet, isBoolean := value.(bool)
			if !isBoolean {
				return nil, fmt.Errorf("%s is not true or false, without quotes", name)
			}
			text = strconv.FormatBool(isSet)
		}
		// The decoder replaces invalid UTF-8, which would make two references equal.
		if fields[name] = text; text == "" || strings.ContainsRune(text, unicode.ReplacementChar) {
			return nil, fmt.Errorf("%s is not a non-empty string in UTF-8; write numbers in quotes too", name)
		}
	}
	if index := slices.IndexFunc(requiredFields, func(name string) bool { return fields[name] == "" }); index >= 0 {
		return nil, fmt.Errorf("%s is missing", requiredFields[index])
	}
	return fields, nil
}

func parseAccountID(name, text string) (types.AccountID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newBadRequestError("%s is %.40q, expected an account number", name, text)
	}
	return types.AccountID(id), nil
}

// buildOptions lets a payment that has neither deadline nor wait do so until defaultDeadline, unless that is zero.
func buildOptions(fields map[string]string, firms []client.Firm, defaultDeadline time.Time) (types.RowOptions, error) {
	optional := types.OptionalFields{CanWait: fields["wait"] == "true", Reserves: fields["reserve"] == "true", EndToEndID: fields["end_to_end_id"]}
	if name := fields["credit_firm"]; name != "" {
		index := slices.IndexFunc(firms, func(firm client.Firm) bool { return firm.Name == name })
		if index < 0 {
			return types.RowOptions{}, fmt.Errorf("credit_firm is %.40q: %w firm", name, iso20022.ErrNotInDirectory)
		}
		optional.CreditFirm = &firms[index].ID
	}
	if text := fields["deadline"]; text != "" {
		deadline, err := time.Parse(time.RFC3339, text)
		if err != nil || deadline.UnixMilli() <= 0 {
			return types.RowOptions{}, fmt.Errorf("deadline is %.40q, expected an RFC 3339 time after 1970, such as 2027-01-31T17:00:00Z", text)
		}
		optional.Deadline = types.Time(deadline.UnixMilli())
	} else if !defaultDeadline.IsZero() && fields["wait"] != "false" {
		optional.Deadline, optional.CanWait = types.Time(defaultDeadline.UnixMilli()), true
	}
	if text := fields["message_hash"]; text != "" {
		if err := optional.MessageHash.UnmarshalText([]byte(text)); err != nil {
			return types.RowOptions{}, fmt.Errorf("message_hash: %w", err)
		}
	}
	return types.NewRowOptions(optional)
}

func buildTransfer(fields map[string]string, directory *iso20022.Directory, defaultDeadline time.Time) (transfer types.Transfer, err error) {
	if transfer.Debit, err = parseAccountID("debit_account", fields["debit_account"]); err != nil {
		return transfer, err
	}
	if transfer.Credit, err = parseAccountID("credit_account", fields["credit_account"]); err != nil {
		return transfer, err
	}
	if transfer.Asset, err = directory.FindAsset(fields["asset"]); err != nil {
		return transfer, fmt.Errorf("asset is %.40q: %w", fields["asset"], err)
	}
	if transfer.Options, err = buildOptions(fields, directory.Firms, defaultDeadline); err != nil {
		return transfer, err
	}
	transfer.Reference = fields["reference"]
	if transfer.Amount, err = transfer.Asset.ParseAmount(fields["amount"]); err != nil {
		return transfer, err
	}
	return transfer, transfer.Validate()
}

// newLookupResponse is newPaymentResponse for the latest result of a reference, which for a post, a trade or a cycle is its first leg.
func (g *gateway) newLookupResponse(ctx context.Context, reference string, result client.Result) (response, error) {
	outcome, legCount := result.GetOutcome(), 0
	if outcome == nil || outcome.Action != nil {
		return newPaymentResponse(reference, result, false), nil
	}
	if outcome.Kind != types.TransferOutcome || outcome.Transfer.Options.GetFields().TradeID != "" {
		return newPaymentResponse(reference, result, true), nil
	}
	if outcome.GroupSize > 1 && !result.IsOpen() { // Each row of a group has its own reference, and the legs of a post share one.
		legs, err := g.Client.GetLegs(ctx, g.Firm, reference)
		if err != nil {
			return response{}, fmt.Errorf("get the legs of the reference: %w", err)
		}
		for index := range legs {
			if leg := legs[index].GetOutcome(); leg.Firm == outcome.Firm && leg.GetReference() == outcome.GetReference() {
				legCount++
			}
		}
	}
	return newPaymentResponse(reference, result, legCount > 1), nil
}

func newPaymentResponse(reference string, result client.Result, hasFurtherLegs bool) response {
	report, statusCode := paymentReport{Reference: reference, Status: result.Status, IsRepeat: result.IsRepeat}, http.StatusOK
	earlierStatus, isEarlier := iso20022.FindEarlierStatus(&result)
	switch outcome := result.GetOutcome(); {
	case isEarlier:
		// The status refused is that of a submission, and not of a lookup.
		report.Status, report.IsRepeat, report.Detail = earlierStatus.String(), result.Status == client.StatusRefused, result.Err.Error()
	case outcome == nil:
		if report.Detail, statusCode = fmt.Sprint(result.Err), http.StatusAccepted; result.Status == client.StatusRefused {
			statusCode = http.StatusConflict
		}
	case outcome.Action != nil: // Only a lookup gets here, because a payment under such a reference is refused without a receipt.
		report.Status, report.Position = outcome.GetReportedStatus().String(), iso20022.FormatPosition(types.Position{Height: result.Height, Index: result.Index})
		if report.Detail = "an action or a posted instruction has the reference"; result.IsOpen() {
			statusCode = http.StatusAccepted
		}
	case hasFurtherLegs:
		report.Position, report.Detail = iso20022.FormatPosition(types.Position{Height: result.Height, Index: result.Index}), "an instruction with several legs has the reference"
	default:
		transfer := &outcome.Transfer
		report.Position = iso20022.FormatPosition(types.Position{Height: result.Height, Index: result.Index})
		report.DebitAccount, report.CreditAccount = fmt.Sprint(transfer.Debit), fmt.Sprint(transfer.Credit)
		report.Amount, report.Asset = transfer.Asset.FormatAmount(transfer.Amount), transfer.Asset.GetCode()
		if result.IsOpen() {
			report.Deadline, statusCode = iso20022.ConvertDeadline(transfer.Options.GetFields().Deadline), http.StatusAccepted
		}
		if result.Err != nil {
			report.Detail = result.Err.Error()
		}
	}
	if report.Status == types.StatusSuperseded.String() {
		report.Detail += "; " + payment.SupersededDetail
	}
	return newJSONResponse(statusCode, report)
}

func (g *gateway) handlePayment(request *exchange) (response, error) {
	data, err := readBody(request.Body, maxPaymentBytes)
	if err != nil {
		return response{}, err
	}
	fields, err := decodePayment(data)
	if err != nil {
		return response{}, newBadRequestError("%w", err)
	}
	transfers, err := g.prepareTransfers(request.Context(), func(directory *iso20022.Directory) ([]types.Transfer, error) {
		transfer, err := buildTransfer(fields, directory, g.getDefaultDeadline())
		return []types.Transfer{transfer}, err
	})
	if err != nil {
		g.metrics.recordFailure(err, 1)
		return response{}, err
	}
	result := g.settleTransfers(request.Context(), transfers, false)[0]
	g.metrics.recordResult(&result)
	return newPaymentResponse(fields["reference"], result, false), nil
}

func readReference(request *exchange) (string, error) {
	reference := request.URL.Query().Get("reference")
	if err := types.ValidateReference(reference); err != nil {
		return "", newBadRequestError("%w", err)
	}
	return reference, nil
}

func (g *gateway) handlePaymentLookup(request *exchange) (response, error) {
	reference, err := readReference(request)
	if err != nil {
		return response{}, err
	}
	return g.newLookupResponse(request.Context(), reference, g.findResult(request.Context(), reference))
}

func (g *gateway) handleCancellation(request *exchange) (response, error) {
	reference, err := readReference(request)
	if err != nil {
		return response{}, err
	}
	ctx := request.Context()
	result := g.cancelReference(ctx, reference)
	if result.Status != types.StatusSuperseded.String() {
		return g.newLookupResponse(ctx, reference, result)
	}
	// The firm's side has ended, but the trade that it has affirmed can be open.
	tradeReference, err := g.Client.FindTradeReference(ctx, g.Firm, reference)
	if err != nil {
		return newPaymentResponse(reference, client.Result{Status: client.StatusUnknown, Err: err}, false), nil
	}
	return newPaymentResponse(reference, g.cancelReference(ctx, tradeReference), true), nil
}

func (g *gateway) cancelReference(ctx context.Context, reference string) client.Result {
	return g.cancelPayments(ctx, []client.Result{g.findResult(ctx, reference)})[0]
}

func (g *gateway) handleReceipt(request *exchange) (response, error) {
	reference, err := readReference(request)
	if err != nil {
		return response{}, err
	}
	result, err := g.Client.GetTransfer(request.Context(), g.Firm, reference)
	if errors.Is(err, client.ErrReferenceUsed) {
		return response{}, &requestError{http.StatusNotFound, fmt.Errorf("this chain has no receipt: %w", err)}
	} else if err != nil {
		return response{}, err
	}
	receipt, err := result.BuildReceiptFile()
	return response{contentType: jsonType, body: receipt}, err
}
