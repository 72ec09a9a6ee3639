package payment

import (
	"context"
	"io"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// checkIdentity returns the result of the row at index, or a refusal if its message may not be the one that has result.
func (s *Settlement) checkIdentity(index int, result client.Result) client.Result {
	if s.File.message == nil {
		return result
	}
	s.messageResults[index] = iso20022.CheckReturnIdentity(&s.File.Rows[index].Transfer, result)
	return s.messageResults[index]
}

// submitTermsRecords precedes the submission of a message. The result follows it, and also records the rejections.
func (s *Settlement) submitTermsRecords(ctx context.Context, c *client.Client) (finishRecords func() error) {
	f := s.File
	if f.message == nil {
		return func() error { return nil }
	}
	recorder, records := iso20022.NewRecorder(c, c.GetGenesis()), make([]client.Transfer, len(f.Rows))
	for index := range f.Rows {
		records[index] = client.Transfer{Firm: f.getSigner(f.Rows[index].Debit), Transfer: recorder.NewTermsRecord(&f.message.Transactions[index], &f.Rows[index].Transfer)}
	}
	waitForRecords := recorder.SubmitRecords(ctx, records)
	return func() error {
		_ = waitForRecords() // A missing one only makes a request state more.
		return recorder.WriteConflictRecords(ctx, f.message, f.directory, s.messageResults)
	}
}

// ReadMessageFile is ReadFile for one ISO 20022 message. Of options it uses the assets.
func ReadMessageFile(path string, agents iso20022.Agents, firms *Firms, options tablefile.Options, keys []client.FirmKey) (*File, error) {
	file, err := newFile(path, options, keys)
	if err != nil {
		return nil, err
	}
	return tablefile.ReadFile(path, options, func(input io.Reader, options tablefile.Options) (*File, error) {
		data, err := io.ReadAll(io.LimitReader(input, iso20022.MaxMessageBytes+1))
		if err != nil {
			return nil, err
		}
		message, err := iso20022.ReadMessage(data, time.Now())
		if err != nil {
			return nil, err
		}
		directory := &iso20022.Directory{Agents: agents, Assets: options.Assets}
		if directory.Firms, err = firms.listFirms(); err != nil {
			return nil, err
		}
		payments, err := message.ListPayments(directory, time.Time{})
		damageErrors := message.CheckReturnIDs()
		for index, payment := range payments {
			file.Rows = append(file.Rows, tablefile.TransferRow{
				Transfer: payment.Transfer, Line: message.Transactions[index].Line, HasDefaultCredit: true, NameErr: payment.NameErr, DamageErr: damageErrors[index],
			})
		}
		file.message, file.directory = message, directory
		return file, err
	})
}
