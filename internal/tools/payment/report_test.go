package payment

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

func TestOnlyUneditedResultsAreReplaceable(t *testing.T) {
	const rows = "1,settled,3,0,68,2,INV-1,false,,\n2,refused,,,,3,\"a,b\",false,,\"reference \"\"a\"\" is used\"\n"
	file := &File{Rows: make([]tablefile.TransferRow, 2)}
	file.Rows[0].Reference, file.Rows[1].Reference = "INV-0", "'INV-1"
	for size := range len(rows) + 1 {
		content := ResultsHeader + "\n" + rows[:size]
		if _, isOwn := file.MatchResults([]byte(content)); !isOwn {
			t.Errorf("%q, which a crash can leave, is not replaceable", content)
		}
	}
	for _, content := range []string{
		ResultsHeader + ",note\n", ResultsHeader + "\n1,settled,3,0,68,2,INV-1,false,,,confirmed\n", ResultsHeader + "\n" + rows + "confirmed by telephone\n",
		ResultsHeader + "\nconfirmed,,,,,,,,,\n" + rows, ResultsHeader + "\n1,settled,3,0,68,2,MONDAY-1,false,,\n",
	} {
		if isResults, isOwn := file.MatchResults([]byte(content)); isOwn || isResults != strings.Contains(content, "MONDAY") {
			t.Errorf("%q, which has a note or is of another file, is replaceable", content)
		}
	}
}
