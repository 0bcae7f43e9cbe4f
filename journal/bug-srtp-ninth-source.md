# An encrypted call was unheard from its ninth source on

**How it showed.** The provider's SSRC changed eight times under one key, and the caller was not heard again.

**Cause.** A context of libre takes eight sources. It notes each before it checks the tag, so stray packets could use them up too.

**Fix.** Each source has a context of its own, which is kept only if its first packet is authentic. The last 64 are kept.

**Tests.** `AnEncryptedCall.IsHeardFromAnyNumberOfSources...`.

**Cost.** A stray packet costs a derivation of keys. A [forged wrap](bug-forged-srtp-wrap.md) needed a mend of its own.

**Found by** a tester of the connectors.
