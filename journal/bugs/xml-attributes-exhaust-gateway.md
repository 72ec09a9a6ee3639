# One tag with millions of attributes took 1.4 GB of the gateway

**Found by** a model tester of the decoders: 33 MB of `a=""` took 1,431 MiB and 18 s. It needs a token.

**Cause.** The reader counted elements, and `encoding/xml` allocates all attributes of a tag before it returns one.

**Fix.** No tag contains a `<`, so the equals signs between two of those bound its attributes. More than 4,096 are refused before the decoder runs. A count over the whole message would refuse 10,000 honest remittance texts of equals signs.
The worst input that remains, 2,000 tags of 4,096 attributes, took 1.3 s and 80 MiB in the parser's test process.

**Test.** `TestRefusalNamesItsCause`.
