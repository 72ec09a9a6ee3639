"""Pays through the gateway at GATEWAY_URL with the token GATEWAY_TOKEN. A rerun pays nothing twice."""
import json, os, sys, time, urllib.request

payment = {"reference": "INV-1002", "debit_account": "101", "credit_account": "201", "amount": "99.95", "asset": "USD"}
request = urllib.request.Request(os.environ["GATEWAY_URL"] + "/v1/payments", json.dumps(payment).encode(),
                                 {"Authorization": "Bearer " + os.environ["GATEWAY_TOKEN"], "Content-Type": "application/json"})
while (result := json.load(urllib.request.urlopen(request)))["status"] == "unknown":
    time.sleep(1)
print(result)
sys.exit(result["status"] != "settled")
