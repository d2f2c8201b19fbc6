"""One life of one host: from the start of its command to the end, or to a power cut."""
import gzip
import json
import pickle
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from by_hand import FIRST_PORT, PORTS_OF_A_ROUTER, design, run_by_hand
from clients import SINK
from decode import BALLAST_ID, Capture
from link_trouble import LinkTrouble
from obstacle import Obstacle
from ordeal import Mixed, Stale, Waves
from outside import capturing
from relapse import ObstacleRelapse, Relapse
from restarts import Restarts
from truth import Network

ORDEALS = {"mixed": Mixed, "stale": Stale, "restarts": Restarts, "waves": Waves, "obstacle": Obstacle,
           "relapse": Relapse, "obstacle_relapse": ObstacleRelapse, "links": LinkTrouble}


@dataclass
class Record:
    """Times are on this life's own clock."""
    network: Network
    events: list
    duration: float
    place: int
    life: int
    observations: dict = None  # plain tuples, by their type
    flaws: dict = None
    counts: dict = None
    claims: dict = None


def add_ordeal_options(parser, default):
    parser.add_argument("--programs", type=lambda text: Path(text).resolve(),
                        default=Path(__file__).resolve().parents[2] / "build/bin")
    parser.add_argument("--older", type=Path, help="another release's plantaind, for every third router")
    parser.add_argument("--pinned", action="store_true", help="confine each router to a core for each worker")
    parser.add_argument("--tun", action="store_true", help="give every second router a TUN device")
    parser.add_argument("--ordeal", choices=ORDEALS, default=default)
    parser.add_argument("--waves", type=int, default=2, help="of 20 s each")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--routers", type=int, choices=range(12, 1001), default=30, metavar="12..1000")
    parser.add_argument("--upgraded", type=float, default=0.5)
    parser.add_argument("--pps", type=int, default=5000, help="in the whole network")
    parser.add_argument("--stalling", type=float, default=0, metavar="PER_SECOND", help="stalls, throughout")
    parser.add_argument("--ballast", type=int, default=0, metavar="PPS", help="more, which is not followed")


def draw_ordeal(options):
    arguments = options.seed, options.routers, options.upgraded
    ordeal = ORDEALS[options.ordeal](*arguments, *[options.waves] * (options.ordeal == "waves"))
    ordeal.add_stalls(options.stalling)
    return ordeal


def save_plan(folder, ordeal, network, witness):
    plan = Record(network, ordeal.events, ordeal.duration, witness.place, witness.life)
    (folder / "plan.pickle").write_bytes(pickle.dumps(plan))


def record_by_hand(folder, witness, secret, options, ipv6=False):
    ordeal = draw_ordeal(options)
    network = design(ordeal, witness.hosts, secret, ipv6)
    save_plan(folder, ordeal, network, witness)
    last_port = FIRST_PORT + PORTS_OF_A_ROUTER * (options.routers + 1)
    bare_ballast = f"ip and udp[8] = 0x45 and udp[12:2] = 0x{BALLAST_ID.hex()}"
    with capturing(folder / "wire.pcap", f"udp dst portrange {SINK[1]}-{last_port} and not ({bare_ballast})",
                   buffer_mib=1024 if options.ballast else 256):
        run_by_hand(ordeal, network, witness, folder, options)


def decode_life(folder):
    record = pickle.loads((folder / "plan.pickle").read_bytes())
    capture = Capture(folder / "wire.pcap", record.network, record.place, record.life)
    record.observations, record.flaws, record.counts = defaultdict(list), capture.flaws, capture.counts
    for seen in capture.observations:
        record.observations[type(seen)].append(tuple(seen))
    record.claims = {name: json.loads(path.read_text()) for name in ("clients", "counters")
                     if (path := folder / f"{name}.json").exists()}
    record.network.secrets = {}
    return record


def write_record(path, record):
    with gzip.open(path, "wb", compresslevel=4) as file:
        pickle.dump(record, file)


def read_record(path):
    return pickle.loads(gzip.decompress(path.read_bytes()))
