<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08">
  <FIToFIPmtCxlReq>
    <Assgnmt>
      <Id>CXL-1</Id>
      <Assgnr><Agt><FinInstnId><BICFI>AAAAGB2L</BICFI></FinInstnId></Agt></Assgnr>
      <Assgne><Pty><Nm>Zuvaro</Nm></Pty></Assgne>
      <CreDtTm>2026-01-05T09:05:00Z</CreDtTm>
    </Assgnmt>
    <Case><Id>CASE-1</Id><Cretr><Agt><FinInstnId><BICFI>AAAAGB2L</BICFI></FinInstnId></Agt></Cretr></Case>
    <Undrlyg>
      <TxInf>
        <OrgnlGrpInf><OrgnlMsgId>MSG-1</OrgnlMsgId><OrgnlMsgNmId>pacs.009.001.08</OrgnlMsgNmId></OrgnlGrpInf>
        <OrgnlUETR>3f2b8c1e-5d47-4a90-b6e3-0c9d7a51f428</OrgnlUETR>
      </TxInf>
    </Undrlyg>
  </FIToFIPmtCxlReq>
</Document>
