package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const maxPaymentBytes = 4096

var paymentFields = []string{"reference", "debit_account", "credit_account", "amount", "asset"}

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
		// The decoder replaces invalid UTF-8, which would make two references equal.
		if fields[name] = text; text == "" || strings.ContainsRune(text, unicode.ReplacementChar) {
			return nil, fmt.Errorf("%s is not a non-empty string in UTF-8; write numbers in quotes too", name)
		}
	}
	if index := slices.IndexFunc(paymentFields, func(name string) bool { return fields[name] == "" }); index >= 0 {
		return nil, fmt.Errorf("%s is missing", paymentFields[index])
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

func buildTransfer(fields map[string]string, assets []types.Asset) (transfer types.Transfer, err error) {
	if transfer.Debit, err = parseAccountID("debit_account", fields["debit_account"]); err != nil {
		return transfer, err
	}
	if transfer.Credit, err = parseAccountID("credit_account", fields["credit_account"]); err != nil {
		return transfer, err
	}
	index := slices.IndexFunc(assets, func(asset types.Asset) bool { return asset.GetCode() == fields["asset"] })
	if index < 0 {
		return transfer, fmt.Errorf("asset is %.40q: %w", fields["asset"], iso20022.ErrUnknownAsset)
	}
	transfer.Asset, transfer.Reference = assets[index], fields["reference"]
	if transfer.Amount, err = transfer.Asset.ParseAmount(fields["amount"]); err != nil {
		return transfer, err
	}
	return transfer, transfer.Validate()
}

func newPaymentResponse(reference string, result client.Result) response {
	report, statusCode := paymentReport{Reference: reference, Status: result.Status, IsRepeat: result.IsRepeat}, http.StatusOK
	switch outcome := result.GetOutcome(); {
	case outcome == nil:
		if report.Detail, statusCode = fmt.Sprint(result.Err), http.StatusAccepted; result.Status == client.StatusRefused {
			statusCode = http.StatusConflict
		}
	case outcome.Action != nil:
		report.Status, statusCode = client.StatusRefused, http.StatusConflict
		report.Detail = "an action or a posted group has the reference, with the status " + result.Status
	default:
		transfer := &outcome.Transfer
		report.Position = iso20022.FormatPosition(types.Position{Height: result.Height, Index: result.Index})
		report.DebitAccount, report.CreditAccount = fmt.Sprint(transfer.Debit), fmt.Sprint(transfer.Credit)
		report.Amount, report.Asset = transfer.Asset.FormatAmount(transfer.Amount), transfer.Asset.GetCode()
	}
	return newJSONResponse(statusCode, report)
}

func (g *gateway) handlePayment(request *http.Request) (response, error) {
	data, err := readBody(request, maxPaymentBytes)
	if err != nil {
		return response{}, err
	}
	fields, err := decodePayment(data)
	if err != nil {
		return response{}, newBadRequestError("%w", err)
	}
	transfers, err := g.prepareTransfers(request.Context(), func(assets []types.Asset) ([]types.Transfer, error) {
		transfer, err := buildTransfer(fields, assets)
		return []types.Transfer{transfer}, err
	})
	if err != nil {
		return response{}, err
	}
	return newPaymentResponse(fields["reference"], g.settleTransfers(request.Context(), transfers)[0]), nil
}

func readReference(request *http.Request) (string, error) {
	reference := request.URL.Query().Get("reference")
	if err := types.ValidateReference(reference); err != nil {
		return "", newBadRequestError("%w", err)
	}
	return reference, nil
}

func (g *gateway) handlePaymentLookup(request *http.Request) (response, error) {
	reference, err := readReference(request)
	if err != nil {
		return response{}, err
	}
	return newPaymentResponse(reference, g.findResult(request.Context(), reference)), nil
}

func (g *gateway) handleReceipt(request *http.Request) (response, error) {
	reference, err := readReference(request)
	if err != nil {
		return response{}, err
	}
	result, err := g.Client.GetTransfer(request.Context(), g.Firm, reference)
	if err != nil {
		return response{}, err
	}
	receipt, err := result.BuildReceiptFile()
	return response{contentType: jsonType, body: receipt}, err
}
