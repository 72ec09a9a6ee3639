package iso20022

import (
	"slices"
	"strings"
)

// knownChildren lists, for each element of a payment message that instructs the settlement, the children that the reader honours or
// that cannot change whether, when, how much or between which accounts money moves. It covers pacs.008, pacs.009 and pacs.004.
var knownChildren = map[string][]string{
	"GrpHdr":     strings.Fields(`MsgId CreDtTm XpryDtTm Authstn BtchBookg NbOfTxs CtrlSum GrpRtr IntrBkSttlmDt SttlmInf PmtTpInf InstgAgt InstdAgt`),
	"SttlmInf":   strings.Fields(`SttlmMtd SttlmAcct ClrSys`),
	"SttlmTmReq": strings.Fields(`CLSTm TillTm FrTm RjctTm`),
	"AddtlDtTm":  strings.Fields(`AccptncDtTm PoolgAdjstmntDt XpryDtTm`),
	"PmtSgntr":   strings.Fields(`Sgntr`), // ILPV4 makes the payment conditional.
}

// knownTransactionChildren is knownChildren for a transaction.
var knownTransactionChildren = strings.Fields(`
	PmtId RtrId OrgnlGrpInf OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR OrgnlClrSysRef OrgnlIntrBkSttlmAmt OrgnlIntrBkSttlmDt OrgnlTxRef ClrSysRef
	PmtTpInf IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq AddtlDtTm AccptncDtTm PoolgAdjstmntDt InstgAgt InstdAgt
	InstdAmt RtrdInstdAmt CompstnAmt XchgRate AgrdRate ChrgBr ChrgsInf MndtRltdInf PmtSgntr
	PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct
	IntrmyAgt1 IntrmyAgt1Acct IntrmyAgt2 IntrmyAgt2Acct IntrmyAgt3 IntrmyAgt3Acct
	UltmtDbtr InitgPty Dbtr DbtrAcct DbtrAgt DbtrAgtAcct CdtrAgt CdtrAgtAcct Cdtr CdtrAcct UltmtCdtr RtrChain RtrRsnInf
	InstrForCdtrAgt InstrForNxtAgt Purp RgltryRptg Tax RltdRmtInf RmtInf UndrlygAllcn UndrlygCstmrCdtTrf UndrlygFICdtTrf SplmtryData`)

// checkElements refuses a payment message with an element whose effect on the settlement the reader does not know.
func (r *messageReader) checkElements(parent *element, knownNames []string, extraName string) {
	for _, child := range parent.children {
		switch name := child.name.Local; {
		case name != extraName && !slices.Contains(knownNames, name):
			r.recordRefusal(child, "the element is not supported in %s, and could change the settlement; remove it if it is only information", parent.name.Local)
		case name == r.transaction:
			r.checkElements(child, knownTransactionChildren, r.amount)
		case name == "GrpHdr":
			r.checkElements(child, knownChildren[name], r.total)
		case knownChildren[name] != nil:
			r.checkElements(child, knownChildren[name], "")
		}
	}
}
