package lookalike

import "strings"

// monthAbbreviationTable has the abbreviations of English, German, French, Spanish, Portuguese, Italian, Dutch, the
// Scandinavian languages, Polish and Russian, with one line for each month.
const monthAbbreviationTable = `
	jan janv ene gen sty янв
	feb févr fev lut фев
	mar mrz mär mars mrt мар
	apr avr abr kwi апр
	may mai mag mei maj май
	jun juin giu cze июн
	jul juil lug lip июл
	aug août ago sie авг
	sep sept set wrz сен
	oct okt out ott paź окт
	nov lis ноя
	dec dez déc dic des gru дек`

// monthNameTable has the full names in the same languages.
const monthNameTable = `
	january januar jänner janvier enero janeiro gennaio januari styczeń январь
	february februar février fevrier febrero fevereiro febbraio februari luty февраль
	march märz maerz marzo março marco maart marts marzec март
	april avril abril aprile kwiecień апрель
	mayo maio maggio
	june juni junio junho giugno czerwiec июнь
	july juli juillet julio julho luglio lipiec июль
	august aout agosto augustus augusti sierpień август
	september septembre septiembre setembro settembre wrzesień сентябрь
	october oktober octobre octubre outubro ottobre październik октябрь
	november novembre noviembre novembro listopad ноябрь
	december dezember décembre diciembre dezembro dicembre desember grudzień декабрь`

var monthsByName = func() map[string]int {
	months := map[string]int{}
	for _, table := range []string{monthAbbreviationTable, monthNameTable} {
		for month, line := range strings.Split(table, "\n") { // The first line is empty.
			for name := range strings.FieldsSeq(line) {
				months[name] = month
			}
		}
	}
	return months
}()

// findMonth returns the month from 1 to 12 that word names in any letter case, or 0.
func findMonth(word string) int { return monthsByName[strings.ToLower(word)] }

// listMonthNames returns the abbreviations and names of month, from 1 to 12.
func listMonthNames(month int) []string {
	return strings.Fields(strings.Split(monthAbbreviationTable, "\n")[month] + strings.Split(monthNameTable, "\n")[month])
}
