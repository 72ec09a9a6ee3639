# A config with several firms' keys could not read accounts from their own nodes

**Found by** a model, by reading the client. It was not shown on separate client processes.

**Symptom.** `GetAccount` needed two firms' nodes even for an account of the firm whose node answered. Under the rule of a third of the power,
two small firms with only their own nodes could not have read or paid a file.

**Fix.** A node of a key's firm suffices for proven accounts that this firm owns. One node of each of the client's firms together is a quorum for any other read.

**Test.** `TestReadsAtTheEdgeOfWhatIsKnown`.
