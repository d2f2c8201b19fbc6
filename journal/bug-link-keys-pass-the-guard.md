# A link with its own key came up through the network itself

- **Found by** an independent model-run test of keys.
- **It showed** as 8 sessions in 6 s on a plain link, and an encrypted one that stayed up.
- **Cause.** A device knew a hello only by verifying it, which needs the link's key.
- **Fix.** Hellos state their sender's database digest, which older routers skip. Ids alone would refuse a customer's own network, and a link that is down is in no database.
- **Test.** `test_a_link_with_its_own_key_opens_no_session_through_the_devices_of_other_routers`.
- **Cost.** Up to ten bytes a hello. Under churn a hello may state a digest that the device's router has not had. An encrypted link that is already up still goes unnoticed, and has an expected failure.
