package payment

import "testing"

func TestOnlyUneditedResultsAreReplaceable(t *testing.T) {
	const rows = "1,settled,3,0,68,2,INV-1,false,,\n2,refused,,,,3,\"a,b\",false,,\"reference \"\"a\"\" is used\"\n"
	for size := range len(rows) + 1 {
		if content := ResultsHeader + "\n" + rows[:size]; !IsResultsFile([]byte(content)) {
			t.Errorf("%q, which a crash can leave, is not replaceable", content)
		}
	}
	for _, content := range []string{
		ResultsHeader + ",note\n", ResultsHeader + "\n1,settled,3,0,68,2,INV-1,false,,,confirmed\n", ResultsHeader + "\n" + rows + "confirmed by telephone\n",
		ResultsHeader + "\nconfirmed,,,,,,,,,\n" + rows,
	} {
		if IsResultsFile([]byte(content)) {
			t.Errorf("%q, which has a note, is replaceable", content)
		}
	}
}
