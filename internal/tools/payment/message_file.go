package payment

import (
	"io"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// ReadMessageFile is ReadFile for one ISO 20022 message. Of options it uses the assets.
func ReadMessageFile(path string, agents iso20022.Agents, options tablefile.Options, keys []client.FirmKey) (*File, error) {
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
		transfers, err := message.ListTransfers(&iso20022.Directory{Agents: agents, Assets: options.Assets}, time.Time{})
		for index, transfer := range transfers {
			file.Rows = append(file.Rows, tablefile.TransferRow{Transfer: transfer, Line: message.Transactions[index].Line})
		}
		file.messageDefinition = message.Definition
		return file, err
	})
}
