package tablefile

import (
	"fmt"
	"io"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Validator is one row of a validators file.
type Validator struct {
	Name  string      `json:"name"`
	Firm  string      `json:"firm"`
	Power types.Power `json:"power"`
}

// ReadValidators reads a file with the columns validator, firm and power.
func ReadValidators(input io.Reader, options Options) ([]Validator, error) {
	const nameColumn, firmColumn = 0, 1
	columns := []column{{name: "validator"}, {name: "firm"}, {name: "power", kind: quantityKind}}
	var validators []Validator
	firms, lines := FirmNames{}, map[string]int{}
	_, err := readTable(input, columns, options, func(table *tableReader) error {
		validator := Validator{table.getCell(nameColumn), table.parseFirm(firmColumn, firms), types.Power(table.parseQuantity(0))}
		if table.rowError != nil {
			return table.rowError
		}
		if err := (&types.Validator{Name: validator.Name, Firm: validator.Firm, Power: validator.Power}).Validate(); err != nil {
			return err
		}
		key := strings.ToLower(validator.Name)
		if key == "total" || key == "totals" {
			return errTotalsRow
		}
		if line, isListed := lines[key]; isListed {
			return fmt.Errorf("validator %s is repeated from line %d", validator.Name, line)
		}
		if len(validators) == types.MaxValidators {
			return fmt.Errorf("the file has more than %d validators", types.MaxValidators)
		}
		lines[key] = table.current.line
		validators = append(validators, validator)
		return nil
	})
	return validators, err
}
