# Encrypting links

**Problem.** In a trial of a leased link, its owner could read payloads and link state. Repairs, take-backs and specimens read the kept datagrams again, so encrypting those in place would have sent plain text or reused a nonce.

## Where the handshake goes

| Option | Verdict |
| --- | --- |
| Ephemeral keys in the hellos | Saves a round trip. But offers are answered without state, so a recorded one would cost a Diffie-Hellman or reuse an ephemeral key, and renewals would need a second mechanism. |
| A new session for each renewal | It withdraws the link and loses packets. |
| Noise's `NNpsk0` inside the session | Chosen. The first keys, turning encryption on, and renewals are one exchange. A plain link sends not one byte more. |

Each end states its whole position in a note, until that is acknowledged, so no order of losses needs a case of its own. Turning encryption off then came free.
Session keys no longer follow from the shared key, so removing that would not have ended a stolen router's session: hence rule S11.

A signed repair differs only in its tag, and the receiver tries both. For encrypted ones that would be a second decryption, and two ciphertexts under one header, so there the header says which it is.
The flags are in the counter and not the kind, so that the kernel's steering and all that sorts by kind stay as they were.

## The cipher

| intel-ipsec-mb, a Xeon with VAES, ns for 1,472 bytes, best of 20,000 | |
| --- | --- |
| GMAC, as on a plain link | 83 |
| AES-128-GCM, in place | 131 |
| AES-128-GCM, into another buffer | 131 |
| AES-256-GCM, into another buffer | 152 |

So keeping the records apart costs no copy. Noise's own transport would be the last row, and has one counter where a link has one for each kind. Only its handshake is used.

| 32 cores of an AMD EPYC, four runs in turns | Plain | Encrypted |
| --- | --- | --- |
| One TCP stream between two edges, Gbit/s | 5.1, 6.3, 6.3, 6.4 | 4.9, 7.1, 6.5, 4.5 |
| Sixteen streams | 4.5, 4.6, 5.5, 5.7 | 4.7, 6.0, 5.2, 4.8 |
| Transit with every link encrypted, `imix`, millions a second | 1.86, 2.18, 2.35, 2.13 | 1.48, 1.82, 2.01, 1.83 |
| The same in memory, ns a packet at the second router | 253, 242, 241, 247 | 313, 302, 301, 312 |

The aim was at most 10%. Between edges the cost is lost in the noise. In transit it is 14 to 20%, which misses the aim: loopback carries a burst almost free, so two passes of AES stand out.
A library with wider AES instructions for that processor is the next thing to try. Without this work, and without pulses, a plain link took 243, 253, 240 and 253 ns.

With both edges and iperf3's sixteen streams sharing three cores, before the edges were made faster, four turns gave 3.4, 3.5, 3.8 and 4.8 Gbit/s plain, 3.1, 3.0, 3.9 and 3.0 encrypted, and 1.5 to 1.6 for wireguard-go.
Repeated afterwards beside a dozen compilers, they gave 1.4 to 2.2, 1.3 to 2.9 and 0.9 to 1.2. [The benchmarks](../docs/reference/benchmarks.md#customer-to-customer) compare them with a core for each edge.

## Checks

The handshake gives the messages, keys and hash of cacophony's published vector. In 600 drawn schedules with `--encrypt`, no promise broke and none of 21 million nonces repeated.
Five faults were planted in the key agreement, such as no overlap of keys and no deadline, and the tests failed on each.

A second model, which had not written it, read the code against revision 34 of the specification: HKDF, the prologue, the order of `MixKeyAndHash`, the token `e` under a pre-shared key, the validity rule, `Split()` and the datagrams' nonces. It found no departure, and four other things:

| Finding | Outcome |
| --- | --- |
| A responder that got a shared key after the initiator had used it never answered, and the session could end | Mended, with a test |
| A hello's demand is not in the prologue. One held back from before a reload can make an end without `encrypt` send its summary in plain text. | Binding it would show that only afterwards. The manual says to set both ends. |
| Keys are renewed by age, not by volume | In the manual's limits |
| Copies of old keys are not all wiped | The same |
