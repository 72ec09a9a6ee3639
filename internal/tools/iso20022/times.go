package iso20022

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxTextTime is the end of the year 9999 in UTC, the last time that RFC 3339 can express.
const maxTextTime types.Time = 253_402_300_799_999

// ConvertDeadline returns deadline in UTC, or the end of the year 9999 if that is earlier.
func ConvertDeadline(deadline types.Time) time.Time { return min(deadline, maxTextTime).ToTime().UTC() }

// readDate reads IntrBkSttlmDt, which may be nil. A date without an offset from UTC is in the zone of r.now.
func (r *messageReader) readDate(e *element, transaction *Transaction) {
	if e == nil {
		return
	}
	dayStart, err := time.Parse(time.DateOnly+"Z07:00", e.getText())
	if err != nil {
		dayStart, err = time.ParseInLocation(time.DateOnly, e.getText(), r.now.Location())
	}
	switch {
	case err != nil:
		r.recordRefusal(e, "%.40q is not a date of the form YYYY-MM-DD, with an optional offset from UTC", e.getText())
	case dayStart.After(r.now):
		r.recordRefusal(e, "%s is after today, %s; the ledger settles as soon as it can, so send the message on that day",
			e.getText(), r.now.In(dayStart.Location()).Format(time.DateOnly))
	}
	transaction.date = dayStart.Format(time.DateOnly)
}

// readDeadlines takes the earliest of the times by which the payment in e must settle or be rejected.
func (r *messageReader) readDeadlines(e *element, transaction *Transaction) {
	request := r.findElement(e, "SttlmTmReq")
	if earliest := r.findElement(request, "FrTm"); earliest != nil {
		r.recordRefusal(earliest, "an earliest settlement time is not supported; send the message at that time")
	}
	for _, name := range []string{"CLSTm", "TillTm", "RjctTm"} {
		limit := r.findElement(request, name)
		if limit != nil && transaction.date == "" {
			r.recordRefusal(limit, "IntrBkSttlmDt is missing, so the day of this time is unknown")
		}
		r.readDeadline(limit, transaction.date+"T", transaction)
	}
	r.readDeadline(r.findElement(e, "AddtlDtTm/XpryDtTm"), "", transaction)
}

// readDeadline lowers the deadline of transaction to the time in e, which may be nil. datePrefix completes a time of day.
func (r *messageReader) readDeadline(e *element, datePrefix string, transaction *Transaction) {
	if e == nil {
		return
	}
	switch deadline, err := time.Parse(time.RFC3339, datePrefix+e.getText()); {
	case err != nil || deadline.UnixMilli() <= 0:
		r.recordRefusal(e, "%.40q is not a time after 1970 with its offset from UTC, which ends as in 17:00:00Z or 18:00:00+01:00", e.getText())
	case transaction.deadline.IsZero() || deadline.Before(transaction.deadline):
		transaction.deadline = deadline
	}
}
