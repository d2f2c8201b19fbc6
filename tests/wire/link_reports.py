"""Reads polls from a report, and what a fence has refused. Written from docs/reference/wire-data.md alone."""
import struct

ACKNOWLEDGEMENT, POLL, ACKNOWLEDGEMENT_HEAD, CLASSES = 1, 2, struct.Struct("<QI6xQ"), 4


def items(body):
    """(type, class, value), up to the padding."""
    while body and body[0]:
        kind, traffic_class, size = struct.unpack_from("<BBH", body)
        yield kind, traffic_class, body[4:4 + size]
        body = body[4 + size:]


def has_poll(body):
    return any(kind == POLL for kind, _, _ in items(body))


def refusals(body):
    """(class, first counter, last counter) of what the reporter has not accepted, and never will."""
    for kind, traffic_class, value in items(body):
        if kind == ACKNOWLEDGEMENT and traffic_class < CLASSES:
            highest, _, fence = ACKNOWLEDGEMENT_HEAD.unpack_from(value)
            gaps = [(highest - first, highest - last)
                    for first, last in struct.iter_unpack("<II", value[ACKNOWLEDGEMENT_HEAD.size:])]
            for first, last in (*gaps, (highest + 1, fence)):
                if first <= fence:
                    yield traffic_class, first, min(last, fence)
