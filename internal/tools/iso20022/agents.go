package iso20022

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	shortBICPattern = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}$`)
	currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)
)

// Agents holds the ledger account of each agent, by normalized agent name and then by currency.
type Agents map[string]map[string]types.AccountID

// normalizeAgent gives a BIC of 8 characters the branch code XXX, with which it is equivalent.
func normalizeAgent(name string) string {
	if name = strings.ToUpper(name); shortBICPattern.MatchString(name) {
		return name + "XXX"
	}
	return name
}

// ReadAgents reads a TOML file with one table for each agent, which maps currencies to accounts.
func ReadAgents(path string) (Agents, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var tables map[string]map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &tables); err != nil {
		if syntaxError, isSyntax := errors.AsType[*toml.DecodeError](err); isSyntax {
			line, _ := syntaxError.Position()
			err = fmt.Errorf("line %d: %w", line, err)
		}
		return nil, fmt.Errorf("%s: %w; expected tables such as [BANKGB2L] with lines such as USD = 101", path, err)
	}
	agents := Agents{}
	for name, accounts := range tables {
		if _, isRepeated := agents[normalizeAgent(name)]; isRepeated {
			return nil, fmt.Errorf("%s: agent %s has two tables", path, normalizeAgent(name))
		}
		agents[normalizeAgent(name)] = map[string]types.AccountID{}
		for currency, value := range accounts {
			if !currencyPattern.MatchString(currency) {
				return nil, fmt.Errorf("%s: agent %s has the key %q, expected a currency of three upper-case letters", path, name, currency)
			}
			// An integer of TOML ends at 2^63-1, so an account can also be a string.
			_, isFloat := value.(float64)
			account, err := strconv.ParseUint(fmt.Sprint(value), 10, 64)
			if err != nil || isFloat {
				return nil, fmt.Errorf("%s: the %s account of agent %s is %#v; expected tables with lines such as USD = 101 or USD = \"101\"", path, currency, name, value)
			}
			agents[normalizeAgent(name)][currency] = types.AccountID(account)
		}
	}
	return agents, nil
}
