package iso20022

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	sampleUETR   = "3f2b8c1e-5d47-4a90-b6e3-0c9d7a51f428"
	sampleMember = "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>011</MmbId></ClrSysMmbId>"
	debitAgent   = "<InstgAgt><FinInstnId><BICFI>AAAAGB2L</BICFI></FinInstnId></InstgAgt>"
)

var (
	usd           = chaintest.Must(types.NewAsset("USD", 2))
	sampleTime    = time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
	samplePayment = string(chaintest.Must(os.ReadFile("../../../examples/gateway/pacs.009.xml")))
	sampleReturn  = editPayment("pacs.009.001.08", "pacs.004.001.10", "FICdtTrf", "PmtRtr", "CdtTrfTxInf", "TxInf", "<PmtId>", "<RtrId>R-1</RtrId>",
		"</PmtId>", "", "UETR", "OrgnlUETR", "EndToEndId", "OrgnlEndToEndId", "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt")
	sampleCancellation = string(chaintest.Must(os.ReadFile("../../../examples/gateway/camt.056.xml")))
	sampleAgents       = Agents{"AAAAGB2LXXX": {"USD": 101, "JPY": 104}, "USABA/011": {"USD": 101}, "BBBBUS33XXX": {"USD": 201, "JPY": 204}}
)

func editPayment(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(samplePayment)
}

func wrapPayment(prefix, suffix string) string {
	return editPayment("<Document", prefix+"<Document", "</Document>", "</Document>"+suffix)
}

func addToHeader(elements string) string { return editPayment("</GrpHdr>", elements+"</GrpHdr>") }

func requestTimes(elements string) string {
	return editPayment("<InstgAgt>", "<IntrBkSttlmDt>2027-01-09</IntrBkSttlmDt><SttlmTmReq>"+elements+"</SttlmTmReq><InstgAgt>")
}

func readTransfers(text string) ([]types.Transfer, error) {
	message, err := ReadMessage([]byte(text), sampleTime)
	if err != nil {
		return nil, err
	}
	return message.ListTransfers(&Directory{Agents: sampleAgents, Assets: []types.Asset{usd}}, time.Time{})
}

func TestEquivalentMessagesGiveTheSameTransfer(t *testing.T) {
	expected := types.Transfer{Debit: 101, Credit: 201, Amount: 125000, Asset: usd, Reference: sampleUETR}
	for name, text := range map[string]string{
		"plain":               samplePayment,
		"byte order mark":     "\uFEFF" + strings.ReplaceAll(samplePayment, "\n", "\r\n"),
		"envelope":            wrapPayment(`<Envelope><AppHdr xmlns="`+namespacePrefix+`head.001.001.02"><CpyDplct>DUPL</CpyDplct></AppHdr>`, "</Envelope>"),
		"ISO's envelope":      wrapPayment(`<BizMsgEnvlp xmlns="`+namespacePrefix+`nvlp.001.001.01"><Hdr><AppHdr xmlns="`+namespacePrefix+`DRAFT2head.001.001.04"/></Hdr><Doc>`, "</Doc></BizMsgEnvlp>"),
		"BIC and member id":   editPayment("AAAAGB2L</BICFI>", "AAAAGB2L</BICFI>"+sampleMember),
		"settlement account":  editPayment("</SttlmMtd>", "</SttlmMtd><SttlmAcct><Id><Othr><Id>201</Id></Othr></Id></SttlmAcct>"),
		"today in the east":   addToHeader("<IntrBkSttlmDt>2027-01-10+13:00</IntrBkSttlmDt>"),
		"no Document":         editPayment("<Document xmlns=", `<Message xmlns="urn:x" xmlns:p=`, "</Document>", "</Message>", "FICdtTrf", "p:FICdtTrf"),
		"prefixes":            editPayment("<?", "<?", "</", "</p:", "<", "<p:", "xmlns", "xmlns:p"),
		"pacs.008":            editPayment("pacs.009.001.08", "pacs.008.001.12", "FICdtTrf", "FIToFICstmrCdtTrf"),
		"spellings":           editPayment("1250.00", " 1250\n", sampleUETR, strings.ToUpper(sampleUETR), "AAAAGB2L", "AAAAGB2LXXX"),
		"clearing member":     editPayment("<BICFI>AAAAGB2L</BICFI>", "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>011</MmbId></ClrSysMmbId>"),
		"agent of the header": editPayment(debitAgent, "", "</GrpHdr>", debitAgent+"</GrpHdr>"),
		"totals and date":     addToHeader(`<CtrlSum>1250</CtrlSum><TtlIntrBkSttlmAmt Ccy="USD">1250.0</TtlIntrBkSttlmAmt><IntrBkSttlmDt>2027-01-09Z</IntrBkSttlmDt>`),
		"cover":               editPayment("</Cdtr>", `</Cdtr><UndrlygCstmrCdtTrf><InstdAmt Ccy="EUR">7</InstdAmt></UndrlygCstmrCdtTrf>`),
	} {
		expected.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{EndToEndID: "INV-1001", MessageHash: sha256.Sum256([]byte(text))}))
		if transfers, err := readTransfers(text); err != nil || len(transfers) != 1 || transfers[0] != expected {
			t.Errorf("%s: the transfers are %v with error %v, expected %v", name, transfers, err, expected)
		}
	}
}

func TestRefusalNamesItsCause(t *testing.T) {
	transaction := samplePayment[strings.Index(samplePayment, "<CdtTrfTxInf>"):strings.Index(samplePayment, "</FICdtTrf>")]
	document := samplePayment[strings.Index(samplePayment, "<Document"):]
	for expectedCause, text := range map[string]string{
		"0 root elements":                             "",
		"2 root elements":                             samplePayment + document,
		"has 2 messages":                              wrapPayment("<Batch>", document+"</Batch>"),
		"has 0 messages":                              editPayment(namespacePrefix, "urn:x:"),
		"unexpected EOF":                              samplePayment[:len(samplePayment)-20],
		"requires UTF-8":                              editPayment("UTF-8", "ISO-8859-1"),
		"DOCTYPE":                                     wrapPayment(`<!DOCTYPE d [<!ENTITY e "x">]>`, ""),
		"invalid character entity":                    editPayment("MSG-1", "&e;"),
		"64 levels":                                   strings.Repeat("<a>", maxDepth+1),
		"limit of 4096 attributes":                    "<a " + strings.Repeat(`a=""`, maxEqualsSignCount+1) + "/>",
		"limit of 33554432 bytes":                     strings.Repeat(" ", MaxMessageBytes+1),
		"expected 1 to 10000":                         editPayment(transaction, strings.Repeat("<CdtTrfTxInf/>", maxTransactionCount+1)),
		`"camt.053.001.08" is not supported`:          editPayment("pacs.009", "camt.053"),
		"holds no payment":                            sampleCancellation,
		"GrpCxl":                                      strings.Replace(sampleCancellation, "<TxInf>", "<OrgnlGrpInfAndCxl><GrpCxl>true</GrpCxl></OrgnlGrpInfAndCxl><TxInf>", 1),
		"TxInf: OrgnlUETR":                            strings.Replace(sampleCancellation, sampleUETR, "", 1),
		"Undrlyg is missing":                          strings.ReplaceAll(sampleCancellation, "Undrlyg", "Other"),
		`CpyDplct is "CODU"`:                          "<E><AppHdr><CpyDplct>CODU</CpyDplct></AppHdr>" + sampleCancellation[strings.Index(sampleCancellation, "<Document"):] + "</E>",
		"advice":                                      editPayment("CLRG", "COVE"),
		"SttlmMtd is \"\"":                            editPayment("CLRG", ""),
		`CpyDplct is "copy"`:                          wrapPayment("<E><AppHdr><CpyDplct> copy </CpyDplct></AppHdr>", "</E>"),
		"but that of GrpHdr":                          addToHeader("<InstdAgt><FinInstnId><BICFI>ZZZZGB2L</BICFI></FinInstnId></InstdAgt>"),
		`CpyDplct is "COPY"`:                          wrapPayment("<E><AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>", "</E>"),
		"InstdAgt: the agent is contradictory":        editPayment("BBBBUS33</BICFI>", "BBBBUS33</BICFI>"+sampleMember),
		`SttlmAcct is "301"`:                          editPayment("</SttlmMtd>", "</SttlmMtd><SttlmAcct><Id><Othr><Id>301</Id></Othr></Id></SttlmAcct>"),
		"Id/Othr/Id is missing":                       editPayment("</SttlmMtd>", "</SttlmMtd><SttlmAcct><Id><IBAN>GB00</IBAN></Id></SttlmAcct>"),
		"2027-01-09-13:00 is after today, 2027-01-08": addToHeader("<IntrBkSttlmDt>2027-01-09-13:00</IntrBkSttlmDt>"),
		"with an optional offset":                     addToHeader("<IntrBkSttlmDt>2027-01-09T23:00:00Z</IntrBkSttlmDt>"),
		"XpryDtTm: \"2027-01-09T13:00:00\" is not":    addToHeader("<XpryDtTm>2027-01-09T13:00:00</XpryDtTm>"),
		"GrpRtr":                                      addToHeader("<GrpRtr>true</GrpRtr>"),
		"MsgId is missing":                            editPayment("MSG-1", ""),
		"line 12: EndToEndId: expected a text":        editPayment("INV-1001", strings.Repeat("x", 36)),
		"line 10: CdtTrfTxInf: PmtId/UETR":            editPayment(sampleUETR, ""),
		"is repeated from line 10":                    editPayment(transaction, transaction+transaction, "<NbOfTxs>1", "<NbOfTxs>2"),
		"NbOfTxs is \"2\"":                            editPayment("<NbOfTxs>1", "<NbOfTxs>2"),
		"CtrlSum is 1250.01":                          addToHeader("<CtrlSum>1250.01</CtrlSum>"),
		"TtlIntrBkSttlmAmt is in \"EUR\"":             addToHeader(`<TtlIntrBkSttlmAmt Ccy="EUR">1250</TtlIntrBkSttlmAmt>`),
		"2027-01-10 is after today":                   addToHeader("<IntrBkSttlmDt>2027-01-10</IntrBkSttlmDt>"),
		"IntrBkSttlmDt is missing":                    editPayment("<Dbtr>", "<SttlmTmReq><RjctTm>12:00:00Z</RjctTm></SttlmTmReq><Dbtr>"),
		"with its offset from UTC":                    requestTimes("<RjctTm>12:00:00</RjctTm>"),
		"earliest settlement time":                    requestTimes("<FrTm>12:00:00Z</FrTm>"),
		"IntrBkSttlmAmt: the element is repeated":     editPayment("<Dbtr>", `<IntrBkSttlmAmt Ccy="USD">1</IntrBkSttlmAmt><Dbtr>`),
		"Ccy is repeated":                             editPayment(`Ccy="USD"`, `Ccy="USD" Ccy="JPY"`),
		"\"1,250\" is not an unsigned":                editPayment("1250.00", "1,250"),
		"more than the 2 decimal places":              editPayment("1250.00", "1250.001"),
		"amount is 0":                                 editPayment("1250.00", "0.00"),
		"\"GILT30\", expected a currency":             editPayment("USD", "GILT30"),
		"no such asset":                               editPayment("USD", "JPY"),
		"InstgAgt or InstdAgt is missing":             editPayment(debitAgent, ""),
		"no USD account of \"BBBBUS33001\"":           editPayment("BBBBUS33", "BBBBUS33001"),
		"both have the account 101":                   editPayment("BBBBUS33", "AAAAGB2L"),
	} {
		if _, err := readTransfers(text); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("the error is %v, expected %q", err, expectedCause)
		}
	}
}

func TestReturnAndItsStatusRequestHaveOneReference(t *testing.T) {
	for returnID, expectedSuffix := range map[string]string{
		"": "/", "R-1": "/R-1", strings.Repeat("a", 27): "/" + strings.Repeat("a", 27), strings.Repeat("a", 35): "#629362afc62c74497caed2272e3",
	} {
		request := `<Document xmlns="` + namespacePrefix + `pacs.028.001.03"><FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId>` +
			`<OrgnlMsgNmId>pacs.004.001.10</OrgnlMsgNmId></OrgnlGrpInf><OrgnlTxId>` + returnID + `</OrgnlTxId><OrgnlUETR>` + sampleUETR + `</OrgnlUETR></TxInf></FIToFIPmtStsReq></Document>`
		for _, text := range []string{strings.Replace(sampleReturn, "R-1", returnID, 1), request} {
			reference := chaintest.Must(ReadMessage([]byte(text), sampleTime)).Transactions[0].Reference
			if uetr, isReturn := findUETR(reference); reference != sampleUETR+expectedSuffix || uetr != sampleUETR || !isReturn {
				t.Errorf("the reference of return %q is %q, expected the suffix %q", returnID, reference, expectedSuffix)
			}
		}
	}
}

func TestAgentsFileIsReadExactlyOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "agents.toml")
	for content, expectedCause := range map[string]string{
		"\uFEFF[aaaagb2l]\nUSD = 101\n":                               "",
		"[AAAAGB2L]\nUSD = 1\n[AAAAGB2LXXX]\nEUR = 2\n":               "two tables",
		"[AAAAGB2L]\nusd = 101\n":                                     "expected a currency",
		"[AAAAGB2L]\nUSD = \"101\"\nEUR = \"18446744073709551615\"\n": "",
		"[AAAAGB2L]\nUSD = 101.0\n":                                   "USD account of agent AAAAGB2L",
		"[AAAAGB2L]\nUSD = -1\n":                                      "expected tables",
	} {
		chaintest.Must(0, os.WriteFile(path, []byte(content), 0o600))
		agents, err := ReadAgents(path)
		if expectedCause == "" && agents["AAAAGB2LXXX"]["USD"] != 101 || expectedCause != "" && (err == nil || !strings.Contains(err.Error(), expectedCause)) {
			t.Errorf("%q: the agents are %v with error %v, expected the cause %q", content, agents, err, expectedCause)
		}
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(addToHeader("<CtrlSum>1250</CtrlSum>"))
	f.Add(sampleReturn)
	f.Fuzz(func(t *testing.T, text string) {
		fuzzbounds.Enforce(t, len(text))
		transfers, _ := readTransfers(text)
		for _, transfer := range transfers {
			if uetr, _ := findUETR(transfer.Reference); uetr == "" || transfer.Validate() != nil {
				t.Errorf("the transfer %v is invalid or has no UETR", transfer)
			}
		}
	})
}

func TestPaymentWaitsUntilItsEarliestTimeOrElseTheDefault(t *testing.T) {
	defaultDeadline := sampleTime.Add(time.Minute)
	for text, expected := range map[string]time.Time{
		samplePayment: defaultDeadline,
		addToHeader("<XpryDtTm>2027-01-09T11:00:00Z</XpryDtTm>"): sampleTime.Add(-time.Hour),
		editPayment("</GrpHdr>", "<XpryDtTm>2027-01-09T15:00:00Z</XpryDtTm></GrpHdr>", "<Dbtr>", "<AddtlDtTm><XpryDtTm>2027-01-09T14:00:00+01:00</XpryDtTm></AddtlDtTm><Dbtr>"): sampleTime.Add(time.Hour),
		requestTimes("<TillTm>17:00:00Z</TillTm><RjctTm>17:30:00.5+01:00</RjctTm>"):                                                                                             sampleTime.Add(4*time.Hour + 30*time.Minute + time.Second/2),
	} {
		message := chaintest.Must(ReadMessage([]byte(text), sampleTime))
		fields := chaintest.Must(message.ListTransfers(&Directory{Agents: sampleAgents, Assets: []types.Asset{usd}}, defaultDeadline))[0].Options.GetFields()
		if !fields.CanWait || !fields.Deadline.ToTime().Equal(expected) {
			t.Errorf("the fields are %+v, expected a wait until %s", fields, expected)
		}
	}
}

func TestBICOnTheLedgerSelectsTheDefaultAccountAndThePayee(t *testing.T) {
	firms := []client.Firm{{BIC: "AAAAGB2LXXX", DefaultAccounts: map[string]types.AccountID{"USD": 7}}, {ID: 1, BIC: "BBBBUS33XXX", DefaultAccounts: map[string]types.AccountID{"USD": 8}}}
	message := chaintest.Must(ReadMessage([]byte(editPayment("INV-1001", notProvided)), sampleTime))
	for expectedCredit, agents := range map[types.AccountID]Agents{8: nil, 201: {"BBBBUS33XXX": {"USD": 201}}} {
		transfer := chaintest.Must(message.ListTransfers(&Directory{Agents: agents, Firms: firms, Assets: []types.Asset{usd}}, time.Time{}))[0]
		if fields := transfer.Options.GetFields(); transfer.Debit != 7 || transfer.Credit != expectedCredit || *fields.CreditFirm != 1 || fields.EndToEndID != "" {
			t.Errorf("the transfer is %+v with %+v, expected one from 7 to %d of firm 1, without an end_to_end_id", transfer, fields, expectedCredit)
		}
	}
}

func TestUnknownElementOfTheSettlementIsRefused(t *testing.T) {
	text := strings.Replace(requestTimes(""), "<Dbtr>", "<AddtlDtTm></AddtlDtTm><PmtSgntr></PmtSgntr><Dbtr>", 1)
	for _, parent := range []string{"FICdtTrf", "GrpHdr", "SttlmInf", "CdtTrfTxInf", "SttlmTmReq", "AddtlDtTm", "PmtSgntr"} {
		for _, name := range []string{"NotBfr", "RtrdIntrBkSttlmAmt"} {
			if _, err := readTransfers(strings.Replace(text, "</"+parent, "<"+name+"/></"+parent, 1)); err == nil || !strings.Contains(err.Error(), name+": the element is not supported in "+parent) {
				t.Errorf("%s in %s: the error is %v, expected a refusal that names both", name, parent, err)
			}
		}
	}
	if _, err := readTransfers(strings.Replace(text, "</Dbtr>", "<Other/></Dbtr><SplmtryData><Other/></SplmtryData>", 1)); err != nil {
		t.Errorf("an unknown element inside information is refused: %v", err)
	}
}
