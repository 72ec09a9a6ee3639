package tablefile

import (
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const conditionsHeader = "debit_account,credit_account,amount,asset,reference,group,Deadline,Wait for funds,Netting,Match\n"

func TestTimeIsReadAsDesksTypeIt(t *testing.T) {
	zurich, err := ParseTimeZone("Europe/Zurich")
	if err != nil {
		t.Fatal(err)
	}
	expected := time.Date(2030, 7, 1, 14, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"2030-07-01T14:00:00Z", "2030-07-01t14:00:00.750z", "2030-07-01 14:00 UTC", "2030/7/1 16:00+02", "2030-07-01 16:00:00 +0200", "1.7.2030 16:00",
		"01.07.2030, 19:30 UTC+5:30", "2030-07-01 10:00 am America/New_York", "2030-07-01 4:00 PM", "2030-07-01 9:00 GMT-5", "2030-07-01 10:00 America/New_York",
	} {
		if actual, err := ParseTime(text, zurich); err != nil || !actual.Equal(expected) {
			t.Errorf("%q reads as %s, error %v", text, actual, err)
		}
	}
}

func TestAmbiguousTimeIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"2030-07-01 16:00": "no time zone", "2030-07-01": "no time of day", "16:00 UTC": "not a date", "2h": "not a date", "47665.5": "not a date",
		"7/1/2030 16:00 UTC": "which the month", "01.07.30 16:00 UTC": "which the month", "2030-07-01 16:00 CET": "ambiguous", "2030-07-01 16:00 +25": "ambiguous",
		"2030-02-30 16:00 UTC": "no valid time", "2030-07-01 24:00 UTC": "no valid time", "2030-07-01 16:00 PM UTC": "AM or PM",
		"2030-10-27 02:30 Europe/Zurich": "occurs 2 times", "2030-03-31 02:30 Europe/Zurich": "occurs 0 times", "2030-07-01 16:00 ../etc/passwd": "unknown",
	} {
		if actual, err := ParseTime(text, nil); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q reads as %s with error %v, expected %q", text, actual, err, cause)
		}
	}
}

func TestConditionsAreRead(t *testing.T) {
	rows, _, err := ReadPayments(strings.NewReader(conditionsHeader+
		"1,2,5,USD,a,,2030-01-01 00:00 UTC,Y,,\n1,2,5,USD,b,g,,no,x,\n2,1,5,USD,c,g,,,TRUE,\n1,2,5,USD,t,,,,,yes\n2,1,5,EUR,t,,,,,yes\n1,2,5,USD,u,,,,,1\n",
	), Options{Deadline: 7})
	if err != nil {
		t.Fatal(err)
	}
	if rows[0].Conditions != (types.Conditions{Deadline: 1893456000000, WaitsForFunds: true}) || rows[2].Conditions != (types.Conditions{Deadline: 7, IsNet: true}) ||
		!rows[4].IsMatched || !rows[4].ContinuesGroup || rows[5].ContinuesGroup {
		t.Errorf("rows = %+v", rows)
	}
	if err := CheckRepeatedReferences(rows, func(*TransferRow) string { return "firm" }); err != nil {
		t.Error(err)
	}
}

func TestInvalidConditionsAreRefused(t *testing.T) {
	const deadline = "2030-01-01 00:00 UTC"
	expectRefusals(t, []refusalCase{
		{conditionsHeader + "1,2,5,USD,a,,,yes,,\n", 2, "needs a deadline"},
		{conditionsHeader + "1,2,5,USD,a,,,,,yes\n", 2, "needs a deadline"},
		{conditionsHeader + "1,2,5,USD,a,," + deadline + ",maybe,,\n", 2, "neither yes nor no"},
		{conditionsHeader + "1,2,5,USD,a,,2030-01-01 16:00,,,\n", 2, "no time zone"},
		{conditionsHeader + "1,2,5,USD,a,,,,yes,\n", 2, "in no group"},
		{conditionsHeader + "1,2,5,USD,a,g," + deadline + ",,,\n2,1,5,USD,b,g,,,,\n", 3, "deadline differs"},
		{conditionsHeader + "1,2,5,USD,a,g,,,yes,\n2,1,5,USD,b,g,,,,\n", 3, "net_group differs"},
		{conditionsHeader + "1,2,5,USD,a,g," + deadline + ",,,yes\n2,1,5,USD,b,g," + deadline + ",,,yes\n", 3, "the trade's reference"},
		{addColumn("Net", "x"), 2, "net_group"},
	})
	expectTotals(t, map[string]types.Amount{addColumn("Net", "4.20"): 1000})
}
