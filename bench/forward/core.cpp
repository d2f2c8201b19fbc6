// forward-core: the forwarder alone, with no sockets. Stamped packets cross a line of eight routers, 3 and 4
// legacy, in memory. It prints each router's time per packet, the bytes on a link, and what survives a link
// that loses or reorders datagrams.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "common/base/time.hpp"
#include "core/forward/edge_policy.hpp"
#include "core/forward/forwarder.hpp"
#include "core/forward/pair_book.hpp"
#include "forward/workload.hpp"
#include "lab/emulation/random.hpp"
#include "support/static_network.hpp"

namespace plantain {
namespace {

constexpr int kRouters = 8;
constexpr int kImpairedSender = 4;
constexpr std::size_t kBytesPerRound = 200'000;
// The links' clock, which is not the real one, so that they acknowledge alike on any machine: 8 Gbit/s.
constexpr Duration kTimePerRound = 200us;
constexpr Instant kStart{1h};
constexpr Duration kTimeToRepair = 2s;
constexpr std::size_t kUnderlayHeaders = 28;

struct Options {
  std::size_t size = 0;
  std::size_t mtu = 1500;
  std::size_t prefixes = 840;
  std::size_t rounds = 2000;
  std::size_t burst = 44;
  double loss = 0;
  double reorder = 0;
  bool default_routes = false;
  bool encrypt = false;
  int stamped_by = 1;
};

// Pieces of bytes, kept back to back.
class Heap {
 public:
  void add(ByteView piece) {
    if (size_ + piece.size() > bytes_.size()) bytes_.resize(2 * (size_ + piece.size()));
    std::memcpy(&bytes_[size_], piece.data(), piece.size());
    places_.emplace_back(std::exchange(size_, size_ + piece.size()), piece.size());
  }
  // They last until the next add().
  std::vector<ByteView> take() {
    std::vector<ByteView> pieces;
    pieces.reserve(places_.size());
    for (const auto& [at, size] : places_) pieces.emplace_back(&bytes_[at], size);
    places_.clear();
    size_ = 0;
    return pieces;
  }

 private:
  Bytes bytes_;
  std::size_t size_ = 0;
  std::vector<std::pair<std::size_t, std::size_t>> places_;
};

// Keeps what its forwarder sends: data for the next one, and acknowledgements for the one before.
struct Node : ForwarderShell {
  void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
            std::uint8_t /*tos*/) override {
    const Instant start = Instant::clock::now();
    Heap& wire = link.neighbor == next ? onward : back;
    for_each_segment(datagrams, segment_size, [&](ByteView datagram) {
      wire.add(datagram);
      (link.neighbor == next ? bytes_onward : bytes_back) += datagram.size() + kUnderlayHeaders;
    });
    copying += Instant::clock::now() - start;
  }
  void judge(const LaneStatus& /*verdict*/) override {}
  void deliver(ByteView packet) override { delivered.add(packet); }

  PairBook pairs{1};
  Forwarder forwarder{{.pairs = &pairs}, *this};
  RouterId next{};
  Heap onward;
  Heap back;
  Heap delivered;
  std::uint64_t bytes_onward = 0;
  std::uint64_t bytes_back = 0;
  Duration copying{};
  std::vector<double> nanoseconds_per_packet;
};

// Scattered prefixes, which the two ends share.
AddressPool share_out(std::size_t count, std::vector<OwnedPrefix>& prefixes) {
  AddressPool pool;
  Random random(1);
  for (std::uint32_t site = 0; site < count / 2; ++site) {
    AddressPool::Site addresses{{}, {IpFamily::kV6, {0x20}}};
    store(addresses.v4.bytes.data(), htonl(site * 2'654'435'761U << 8));
    if (!is_routable(addresses.v4)) addresses.v4.bytes[0] ^= 0x20;
    store<std::uint32_t>(&addresses.v6.bytes[2], random.next());
    const RouterId owner(static_cast<RouterId>(site % 8 == 0 ? 1 : kRouters));
    (site % 8 == 0 ? pool.own : pool.others).push_back(addresses);
    prefixes.insert(prefixes.end(), {{{addresses.v4, 24}, owner}, {{addresses.v6, 48}, owner}});
  }
  return pool;
}

void encrypt_links(StaticRouter& router) {
  for (const LinkTerms& terms : router.ports) {
    if (!terms.session) continue;
    LinkSession session = *terms.session;
    session.send_key.encrypts = session.receive_keys.at(0).encrypts = true;
    router.connect(session);
  }
}

std::deque<Node> make_line(const Options& options, const std::vector<OwnedPrefix>& prefixes) {
  std::map<int, StaticRouter> routers = static_line(kRouters);
  routers[3].mode = routers[4].mode = Mode::kLegacy;
  std::vector<PathHop> hops;
  for (int id = 1; id < kRouters; ++id) {
    hops.push_back({RouterId(id), PortNumber(id + 1), routers[id].mode});
    LinkSession session = session_between(id, id + 1);
    session.datagram_capacity = options.mtu - kUnderlayHeaders;
    routers[id].connect(session);
  }
  for (int id = std::max(options.stamped_by, 1); id < kRouters; ++id) {
    const std::span path = std::span(hops).subspan(id - 1);
    if (id > 1 || options.stamped_by == 1)
      routers[id].use_path(encode_path_id(path, RouterId{kRouters}), kRouters);
    if (id > 1 && id == options.stamped_by)
      routers[id].steer({{path.begin(), path.end()}}, kRouters, Mode::kMultipath);
  }
  std::deque<Node> nodes(kRouters);
  for (auto& [id, router] : routers) {
    if (options.encrypt) encrypt_links(router);
    router.prefixes = prefixes;
    if (options.default_routes) {
      for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6})
        router.prefixes.push_back({{{family}}, RouterId(id)});
    }
    router.edge =
        std::make_shared<EdgePolicy>(EdgePolicy::Settings{}, std::make_shared<RecentDeliveries>(id));
    nodes[id - 1].next = RouterId(id + 1);
    nodes[id - 1].forwarder.set_time(kStart);
    nodes[id - 1].forwarder.install(router.table());
  }
  return nodes;
}

struct Burst {
  ByteView bytes;
  std::size_t segment_size = 0;
};

// As the receiver's kernel joins them.
std::vector<Burst> bursts_of(const std::vector<ByteView>& datagrams, std::size_t most) {
  std::vector<Burst> bursts;
  for (const ByteView datagram : datagrams) {
    Burst* const last = bursts.empty() ? nullptr : &bursts.back();
    if (last != nullptr && last->bytes.data() + last->bytes.size() == datagram.data() &&
        last->segment_size == datagram.size() && last->bytes.size() < most * datagram.size()) {
      last->bytes = {last->bytes.data(), last->bytes.size() + datagram.size()};
    } else {
      bursts.push_back({datagram, datagram.size()});
    }
  }
  return bursts;
}

void take_turn(Node& node, MutableByteView offered, const std::vector<Burst>& bursts, std::size_t packets) {
  node.copying = {};
  const Instant start = Instant::clock::now();
  if (!offered.empty()) node.forwarder.inject(offered);
  for (const auto& [bytes, segment_size] : bursts) node.forwarder.receive_burst(bytes, segment_size, 0, {});
  node.forwarder.advance();
  const Duration spent = Instant::clock::now() - start - node.copying;
  if (packets > 0) node.nanoseconds_per_packet.push_back(spent / 1.0ns / packets);
}

// A reordered datagram falls up to 32 places behind.
void impair(std::vector<ByteView>& datagrams, const Options& options, Random& random) {
  std::erase_if(datagrams, [&](ByteView) { return random.chance(options.loss); });
  for (auto at = datagrams.end(); at != datagrams.begin();) {
    const auto moved = --at;
    if (!random.chance(options.reorder)) continue;
    std::rotate(moved, moved + 1,
                moved + std::min<std::ptrdiff_t>(2 + random.below(32), datagrams.end() - moved));
  }
}

void run(const Options& options) {
  std::vector<OwnedPrefix> prefixes;
  const Workload workload({share_out(options.prefixes, prefixes)}, options.size);
  std::deque<Node> nodes = make_line(options, prefixes);
  Random random(2);
  Bytes offered(kBytesPerRound + kCustomerMtu);
  std::uint64_t sent = 0;
  std::uint64_t intact = 0;
  for (std::size_t round = 0; round < options.rounds + kTimeToRepair / kTimePerRound; ++round) {
    if (round >= options.rounds && intact == sent) break;
    std::size_t size = 0;
    std::size_t packets = 0;
    for (; round < options.rounds && size < kBytesPerRound; ++packets)
      size += workload.write({0, sent++}, &offered[size]);
    for (int i = 0; i < kRouters; ++i) {
      std::vector<ByteView> datagrams = i > 0 ? nodes[i - 1].onward.take() : std::vector<ByteView>{};
      if (i == kImpairedSender) impair(datagrams, options, random);
      if (i + 1 < kRouters) std::ranges::copy(nodes[i + 1].back.take(), std::back_inserter(datagrams));
      nodes[i].forwarder.set_time(kStart + static_cast<int>(round) * kTimePerRound);
      take_turn(nodes[i], {offered.data(), i == 0 ? size : 0}, bursts_of(datagrams, options.burst), packets);
    }
    for (const ByteView packet : nodes.back().delivered.take()) {
      if (!workload.verify(packet)) throw std::runtime_error("a packet arrived corrupt");
      ++intact;
    }
  }
  fmt::print("median ns per packet, by router:");
  for (Node& node : nodes) {
    std::sort(node.nanoseconds_per_packet.begin(), node.nanoseconds_per_packet.end());
    fmt::print(" {:.1f}", node.nanoseconds_per_packet[options.rounds / 2]);
  }
  fmt::print("; {:.1f} underlay bytes per packet at hop {}, both ways; {:.3f}% of {} lost\n",
             1.0 * (nodes[kImpairedSender - 1].bytes_onward + nodes[kImpairedSender].bytes_back) / sent,
             kImpairedSender, 100.0 * (sent - intact) / sent, sent);
}

}  // namespace
}  // namespace plantain

int main(int count, char** arguments) try {
  plantain::Options options;
  CLI::App app("Times the forwarder without sockets");
  app.add_option("--size", options.size, "Of each packet; default IMIX")->check(CLI::Range(64, 1500));
  app.add_option("--mtu", options.mtu)->check(CLI::Range(1280, 9000));
  app.add_option("--prefixes", options.prefixes)->check(CLI::Range(4, 2'000'000));
  app.add_option("--rounds", options.rounds)->check(CLI::PositiveNumber);
  app.add_option("--burst", options.burst, "The most datagrams that arrive together, as with GRO")
      ->check(CLI::Range(1, 64));
  app.add_option("--loss", options.loss, "Share of one link's datagrams");
  app.add_option("--reorder", options.reorder, "Share of one link's datagrams");
  app.add_flag("--encrypt", options.encrypt, "On every link");
  app.add_flag("--default-routes", options.default_routes, "So that every router admits every source");
  app.add_option("--stamped-by", options.stamped_by, "That router; 0 for none")
      ->check(CLI::IsMember({0, 1, 2}));
  CLI11_PARSE(app, count, arguments);
  plantain::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "forward-core: {}\n", error.what());
  return 1;
}
