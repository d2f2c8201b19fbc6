# A newer intel-ipsec-mb crashed the router

- **Found by** an independent model-run test of encryption, link keys and roaming.
- **It showed** as SIGSEGV at the first neighbour, with programs built for 1.3 and run with 1.5.
- **Cause.** An expanded key grew from 1,008 to 1,264 bytes in 1.4, under the same soname.
- **Fix.** With any other major or minor version than the header's, OpenSSL's cipher is used. More room for the key would not do, since the manager's layout may change too.
- **Tests.** `test_cipher_library.py` preloads a stand-in that gives a later version and traps if it is used. The real 1.5 was not run.
- **Cost.** Such a host runs at OpenSSL's speed until the programs are built for it; not measured.
