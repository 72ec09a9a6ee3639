package lookalike_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

func TestCheckDamage(t *testing.T) {
	for expected, references := range map[error][]string{
		lookalike.ErrExponent: {"1.23457E+17", "1,2E+17"},
		lookalike.ErrRounded: {
			"123456789012345000", "1234567890123450", "012345678901234500", "123456789012345000.00", "123456789012345000,0", "+123456789012345000",
			"123,456,789,012,345,000", "123.456.789.012.345.000,00", "123\u00a0456\u00a0789\u00a0012\u00a0345\u00a0000 €", "1,23,45,67,89,01,23,45,000",
		},
		lookalike.ErrReplacedCharacter: {"??-1001", "M?ller-1003", "1003 ?"},
		lookalike.ErrErrorValue:        {"#NAME?", "#REF!", "#¡VALOR!", "NaN"},
		lookalike.ErrDate: {
			"15-Mar", "15. Mär", "Feb-27", "08/01/2027", "1/8/27", "09.01.2027", "8-1-2027", "9.1.2027", "8. 1. 2027", "2027/1/10", "2027.01.08.",
			"2027-1-8", "feb-27", "mars-27", "févr.-27", "15-janv.", "15.мар", "янв.27", "1/8/2027 14:30:15", "1/8/2027 2:30 PM", "3月15日",
			"1/0/1900", "00.01.1900", "15-out", "27-01-2042", "01/02/3456", "30.12.1899",
			"9 Jan 2027", "Jan 9, 2027", "9 January 2027", "September 30, 2027", "9. März 2027", "9 février 2027", "9 janv. 2027", "Saturday, January 9, 2027",
		},
		lookalike.ErrMisdecoded: {"MÃ¼ller-1", "M√ºller-1", "MĂĽller-2", "MГјller", "РЎС‡РµС‚-1", "MÃ¼ller-Ã", "voilÃ\u00a0", "M\uFFFDller",
			"BucureÈ™ti", "BUCUREÈ˜TI", "Î”-1", "Há»“-1", "CÅ’UR", "NESTLÃ‰â€™S 4", "PERÃ’"},
		nil: {
			"INV-1", "3-15", "2027-02", "2027-01-08", "2027-01-08 14:30:15", "2027-01-08-7", "MAR-27", "mar-271", "may", "1.2.3", "13-13-2027",
			"1-2/2027", "7731/1/10", "123456789012345", "123456789012345678", "0123456789012340", "123456789012345.00", "1234567890123450.5", "12E3", "#1234",
			"Müller-à", "l’école", "IRMÃ", "Счет-1", "Łódź", "Größe", "Wien–Österreich", "out-28", "set-12", "gen-01", "請求書-1",
			"NESTLÉ’S 4", "NESTLÉ’S CAFÉ", "CAFÉ–12", "NESCAFÉ® 7", "SOCIÉTÉ’S", "MALMÖ–3", "TROMSØ’S", "Gruß–1", "JOSÉ\u00a04", "27-01-0042", "1/27/0042", "03.12.1042",
			"9 Marketing 2027", "Invoice 9, 2027", "Rent January 2027", "March 2027", "9 Jan 2027 rent",
		},
	} {
		for _, reference := range references {
			if err := lookalike.CheckDamage(reference); !errors.Is(err, expected) {
				t.Errorf("CheckDamage(%q) = %v, expected %v", reference, err, expected)
			}
			if err := lookalike.CheckDamage("'" + reference); err != nil {
				t.Errorf("CheckDamage refuses %q after an apostrophe: %v", reference, err)
			}
		}
	}
}
