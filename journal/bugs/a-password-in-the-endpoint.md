# A password in the endpoint's URL reached messages and heartbeats

**How it showed.** With `AWS_ENDPOINT_URL=http://ada:PASSWORD@host`, each message about a slow store had the password in it, and a run wrote that message into its heartbeat for all readers.

**Found by.** The audit of e943d4d.

**Cause.** A gateway is named by its URL.

**Fix.** Such a URL is refused, without being repeated. S3 authenticates by its keys, whose signature takes the header that a password would go in. Hiding the password in our own
messages would not have covered those of the HTTP library.

**Test.** `a_password_in_an_endpoint_is_refused_and_not_repeated`.

**Cost.** None.
