# A removed port forgot its address

- **Found by** an independent model-run test that drew histories of `config generate`.
- **It showed** when one of two parallel links returned to routers that had had no link with `addresses` meanwhile. The run was refused, though the inventory named the link, or the link got its twin's settings.
- **Cause.** Such a router listens on one address again, and a port that was recalled for it lost its own. That is right for the router's file, but was also done to the record and to the copy that links are compared with.
- **Fix.** Those two listen on every address.
- **Test.** `Generate.ALinkIsKnownByItsAddressesThoughItsRoutersHadNoSuchLinkMeanwhile`.
