"""Path IDs and trails, from docs/reference/wire-data.md. A path is a tuple of (router, port)."""
import struct
from functools import cache

import xxhash


def trail_bytes(path):
    return b"".join(struct.pack("<HB", *end) for end in path)


@cache
def read_trail(trail):
    return tuple(struct.iter_unpack("<HB", trail))


def path_hash(path, egress):
    return xxhash.xxh32_intdigest(trail_bytes(path), egress).to_bytes(4, "little")


def is_open(path_id):
    return len(path_id) > 1 and bool(path_id[1] & 8)


def hash_for(path_id, path, egress):
    """An open ID's is checked by the router of its last hop, before that hop is taken."""
    return path_hash(path[:-1], path[-1][0]) if is_open(path_id) else path_hash(path, egress)


def has_hash_of(path_id, path, egress):
    return hash_for(path_id, path, egress) == path_id[-4:]


def stretch_ends(legacy):
    return [hop for hop, flag in enumerate(legacy) if flag and not any(legacy[hop + 1:hop + 2])]


def make_path_id(path, egress, upgraded):
    """With 8 bits a port and 16 a router. It is open if the egress is legacy."""
    while egress not in upgraded and path[-1][0] not in upgraded:
        path = path[:-1]
    legacy = [router not in upgraded for router, _ in path]
    fields = [(port << 1 | flag, 9) for (_, port), flag in zip(path, legacy)]
    fields += [(path[hop][0], 16) for hop in stretch_ends(legacy)]
    bits = size = 0
    for value, width in fields:
        bits, size = bits | value << size, size + width
    preamble = bytes((len(path), 0xF7 if egress in upgraded else 0xFF))
    return preamble + bits.to_bytes((size + 7) // 8, "little") + hash_for(preamble, path, egress)


@cache
def read_ports(path_id):
    """Each hop's port, or None if the ID has the wrong length."""
    if len(path_id) < 6:
        return None
    width, bits = (path_id[1] & 7) + 2, int.from_bytes(path_id[2:-4], "little")
    hops = [bits >> hop * width & (1 << width) - 1 for hop in range(path_id[0])]
    size = len(hops) * width + len(stretch_ends([hop & 1 for hop in hops])) * ((path_id[1] >> 4) + 1)
    return tuple(hop >> 1 for hop in hops) if hops and len(path_id) == 6 + (size + 7) // 8 else None
