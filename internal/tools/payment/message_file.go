package payment

import (
	"fmt"
	"io"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// recognizeRepeat reports a row that names only its payee as a repeat, also if the payee's default account has changed since.
func (f *File) recognizeRepeat(index int, result client.Result) client.Result {
	row := &f.Rows[index]
	if f.messageDefinition == "" && !row.HasDefaultCredit {
		return result
	}
	repeat := iso20022.RecognizeRepeat(&row.Transfer, result)
	if row.HasDefaultCredit && repeat.HasReceipt() && repeat.GetOutcome().Transfer.Debit != row.Debit {
		return result
	}
	return repeat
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
			return nil, fmt.Errorf("list the firms: %w", err)
		}
		transfers, err := message.ListTransfers(directory, time.Time{})
		for index, transfer := range transfers {
			file.Rows = append(file.Rows, tablefile.TransferRow{Transfer: transfer, Line: message.Transactions[index].Line})
		}
		file.messageDefinition = message.Definition
		return file, err
	})
}
