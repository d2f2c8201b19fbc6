#include "surroundings.hpp"

#include <sodium.h>

#include <utility>

#include "daemon/ports/link_sockets.hpp"
#include "daemon/ports/udp_control_underlay.hpp"
#include "runtime/udp/socket_group.hpp"
#include "runtime/worker/data_plane.hpp"

namespace plantain {

struct Surroundings::Border final : LinkStateShell {
  explicit Border(const RouterConfig& config)
      : sockets(std::make_unique<UdpControlUnderlay>(config.listen), config.router.ports),
        data({.listen = config.listen,
              .pulse_socket =
                  can_steer() ? sockets.underlay().descriptor(Channel::kData, Origin::kNeighbor) : -1}),
        context{.settings = config.router, .shell = *this} {}

  void send(PortNumber port, Channel channel, ByteView datagram) override {
    sockets.send(port, channel, datagram);
  }
  void fill_random(MutableByteView bytes) override { randombytes_buf(bytes.data(), bytes.size()); }
  void reserve_sequence(Sequence /*limit*/) override {}
  void report(const LinkStateEvent& /*event*/) override {}
  void check_link(PortNumber port) override { data.check_link(port); }
  LinkStats link_stats(PortNumber port) const override { return data.link_stats(port); }

  // The worker needs no routes to answer polls.
  void publish_ports() {
    auto terms = std::make_shared<PortTable>(raw(ports.rbegin()->first) + 1);
    for (const auto& [number, port] : ports) (*terms)[raw(number)] = port.terms();
    data.publish(
        std::make_shared<ForwardingTable>(ForwardingTable{.self = context.settings.id, .ports = terms}));
  }

  // Returns the port that it came by.
  Adjacency* receive(ByteView datagram, const Endpoint& sender, Instant now) {
    const DatagramHeader header = read_header(datagram).value();
    Adjacency& port = ports.at(header.to_port);
    if (header.kind == DatagramKind::kHello) {
      port.receive_hello(decode_hello(datagram).value(), sender, now);
    } else {
      port.receive_sealed(header, datagram, sender, now);
    }
    return &port;
  }

  LinkSockets sockets;
  DataPlane data;
  PortContext context;
  std::map<PortNumber, Adjacency> ports;
};

Surroundings::Surroundings(const Topology& topology, std::size_t real,
                           const std::function<RouterConfig(RouterIndex)>& config_of)
    : topology_(topology), real_(real), links_up_(topology.links().size()) {
  for (RouterIndex router = 0; router < topology.routers().size(); ++router) {
    const RouterConfig config = config_of(router);
    settings_.push_back(config.router);
    for (const PortSettings& port : config.router.ports) {
      if (router < real || topology.links()[*topology.link_at(router, port.number)].other(router) >= real)
        continue;
      std::unique_ptr<Border>& border = borders_[router];
      if (!border) border = std::make_unique<Border>(config);
      border->ports.try_emplace(port.number, border->context, port, next_beat_);
    }
  }
  if (borders_.empty()) throw std::runtime_error("no link leaves the real routers");
  for (RouterIndex router = real; router < settings_.size(); ++router) {
    store(Advert({router_id(router), kLinkParts}, Sequence{++sequence_},
                 {.prefixes = settings_[router].prefixes.sorted()}));
  }
}

Surroundings::~Surroundings() = default;

void Surroundings::set_link(LinkIndex link, bool up) {
  links_up_[link] = up;
  for (const RouterIndex end : {topology_.links()[link].a, topology_.links()[link].b}) advertise_links(end);
}

void Surroundings::advertise_links(RouterIndex router) {
  const RouterSettings& settings = settings_[router];
  AdvertContent content{.mode = settings.mode, .name = settings.name};
  for (const PortSettings& port : settings.ports) {
    const LinkIndex link = *topology_.link_at(router, port.number);
    const RouterIndex far = topology_.links()[link].other(router);
    if (far >= real_) {
      if (links_up_[link])
        content.links.push_back({port.number, {router_id(far), port.neighbor_port}, port.cost});
    } else if (const auto listed = borders_.at(router)->ports.at(port.number).advertised()) {
      content.links.push_back(*listed);
    }
  }
  store(Advert({settings.id, 0}, Sequence{++sequence_}, content));
}

void Surroundings::store(const Advert& advert, const Adjacency* source) {
  for (const auto& [router, border] : borders_) {
    if (!border->context.database.is_news(advert.key(), advert.version())) continue;
    border->context.database.store(advert);
    border->context.neighborhood.forget(advert.key());
    for (auto& [number, port] : border->ports) {
      port.on_stored(advert.key(), advert.version(), source == &port ? source : nullptr, Urgency::kAtOnce);
    }
  }
}

void Surroundings::take_turn() {
  const Instant now = std::chrono::steady_clock::now();
  const Duration lateness = now - next_beat_;
  const bool on_beat = lateness >= Duration{};
  if (on_beat) next_beat_ = now + Timers{}.beat;
  const bool on_quiet_beat = on_beat && next_beat_ >= next_quiet_beat_;
  if (on_quiet_beat) next_quiet_beat_ = now + Timers{}.quiet_beat();
  for (const auto& entry : borders_) {
    Border& border = *entry.second;
    for (const Channel channel : {Channel::kControl, Channel::kBeat}) {
      border.sockets.read(channel, [&](ByteView datagram, const Endpoint& sender) {
        const Adjacency* source = border.receive(datagram, sender, now);
        for (const Advert& advert : std::exchange(border.context.received_adverts, {})) store(advert, source);
      });
    }
    for (const LaneStatus& verdict : border.data.take_verdicts())
      border.ports.at(verdict.port).hear_verdict(verdict, now);
    for (auto& [number, port] : border.ports) {
      if (on_beat) port.run_timers(lateness, now);
      port.update_status(now);
    }
    if (std::exchange(border.context.ports_changed, false)) {
      advertise_links(entry.first);
      border.publish_ports();
    }
    for (auto& [number, port] : border.ports) {
      port.send_control(now);
      if (on_beat) port.send_beat(on_quiet_beat, now);
    }
    border.sockets.flush();
  }
}

std::uint64_t Surroundings::digest() const { return borders_.begin()->second->context.database.digest(); }

PortCounters Surroundings::counters() const {
  PortCounters total;
  for (const auto& [router, border] : borders_) {
    for (const auto& [number, port] : border->ports) {
      const PortCounters counters = port.report().counters;
      total.bytes_sent += counters.bytes_sent;
      total.retransmissions += counters.retransmissions;
      total.times_down += counters.times_down;
      total.times_costed_out += counters.times_costed_out;
    }
  }
  return total;
}

}  // namespace plantain
