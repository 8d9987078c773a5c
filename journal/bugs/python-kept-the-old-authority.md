# A running ZODB site did not follow its `trust` file

**How we knew.** An independent tester (a model) rotated the credentials, and updated the site's files after each step. After the second step the site could not connect, although the manual says that the storage follows its files.

**Cause.** The Python client made its TLS context once. Only the token was read again.

**Fix.** `TrustSource` reads the file for each new connection, and makes a new context if the content has changed. While the file is missing or half written, it keeps the last one.

**Not chosen.** Reading it only after a failed handshake would go on trusting the old authority after the third step.

**Cost.** One read of a small file for each new TLS connection.

**Test.** `test_a_gateway_must_prove_who_it_is`.
