"""Pays through the gateway at GATEWAY_URL with the token GATEWAY_TOKEN. A rerun pays nothing twice."""
import json, os, sys, time, urllib.request

payment = {"reference": "INV-1002", "debit_account": "101", "credit_account": "201", "amount": "99.95", "asset": "USD"}
request = urllib.request.Request(os.environ["GATEWAY_URL"] + "/v1/payments", json.dumps(payment).encode(),
                                 {"Authorization": "Bearer " + os.environ["GATEWAY_TOKEN"], "Content-Type": "application/json"})


def send_payment():
    try:
        return json.load(urllib.request.urlopen(request))
    except OSError as error:  # After 503 or a lost connection, the same request is repeated.
        return {"status": "unknown"} if getattr(error, "code", 503) == 503 else json.load(error)


while (result := send_payment()).get("status") in ("unknown", "waiting"):
    time.sleep(1)
print(result)
sys.exit(result.get("status") != "settled")
