"""Shows that the decoder tells a repair from a reused nonce: a true capture gets one more datagram."""
import pickle

from decode import (DATA, ENVELOPE, HELLO, MEDDLED_TTL, REPORT, SEPARATOR, TAG, Decoder, nonce_of,
                    split_burst, udp_packets)

# What becomes of the key id and the body.
FORGERIES = {
    "the same bytes": lambda key_id, body: (key_id, body),
    "the same body under the next key": lambda key_id, body: (key_id + 1, body),
    "another acknowledgement": lambda key_id, body: (key_id, b"\xff" + body[1:]),
    "another body under the next key": lambda key_id, body: (key_id + 1, b"\xff" + body[1:]),
    "cut to a lower MTU": lambda key_id, body: (key_id, body[:-20]),
    "anew in a session that recurs": lambda key_id, body: (key_id, bytes(len(body))),
    "a report twice": lambda key_id, body: (key_id, body),
}


def datagrams(folder, network):
    routers = {(host, port + channel): router for router, (host, port) in network.listen.items()
               for channel in range(3)}
    for _, ttl, _, destination, payload in udp_packets(folder / "wire.pcap"):
        if destination in routers and ttl != MEDDLED_TTL and len(payload) != SEPARATOR:
            yield from (((routers[destination], each[3]), each) for each in split_burst(payload))


def decode_with_a_second_copy(folder, forgery):
    """Of the first data datagram, or the first report."""
    network = pickle.loads((folder / "plan.pickle").read_bytes()).network
    decoder, hellos = Decoder(network, 0), []
    for far, datagram in datagrams(folder, network):
        decoder.datagram(0, far, datagram, True)
        hellos += [(far, datagram)] * (datagram[1] == HELLO)
        if datagram[1] >= (REPORT if "report" in forgery else DATA):
            break
    for hello in hellos if "recurs" in forgery else ():
        decoder.datagram(1, *hello, True)
    key_id, body = FORGERIES[forgery](datagram[2], datagram[ENVELOPE:-TAG])
    signed = datagram[:2] + bytes([key_id]) + datagram[3:ENVELOPE] + body
    cipher = decoder.direction_of(far, datagram).ciphers[key_id]
    decoder.datagram(1, far, signed + cipher.encrypt(nonce_of(signed), b"", signed), True)
    return decoder
