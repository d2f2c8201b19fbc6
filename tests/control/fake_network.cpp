#include "control/fake_network.hpp"

namespace plantain {

void FakeNetwork::Router::send(PortNumber port, Channel channel, ByteView datagram) {
  post(port, channel, datagram);
}

void FakeNetwork::Router::send_to(PortNumber port, Channel channel, ByteView datagram, const Endpoint& to) {
  post(port, channel, datagram, to);
}

void FakeNetwork::Router::post(PortNumber port, Channel channel, ByteView datagram,
                               std::optional<Endpoint> destination) {
  const std::size_t to =
      std::ranges::find(settings.ports, port, &PortSettings::number)->neighbor_address.port;
  Flight flight{index, to, port, channel, {datagram.begin(), datagram.end()}, network.now_ + network.delay};
  flight.destination = destination;
  network.rewrite(flight);
  if (network.lose(flight) || !network[to].plane) return;
  // It overtakes only what others have sent.
  std::deque<Flight>& queue = network[to].inbox;
  const auto ahead = std::find_if(queue.rbegin(), queue.rend(), [&](const Flight& other) {
    return other.from == flight.from || other.due <= flight.due;
  });
  queue.insert(ahead.base(), std::move(flight));
}

void FakeNetwork::Router::send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
                               std::uint8_t /*tos*/) {
  for_each_segment(datagrams, segment_size, [&](ByteView datagram) {
    post(link.port, Channel::kData, datagram, link.roaming_data_address);
  });
}

void FakeNetwork::Router::check_link(PortNumber port) {
  if (DataLink* link = links->at(port)) link->check();
}

void FakeNetwork::Router::fill_random(MutableByteView bytes) {
  for (std::uint8_t& byte : bytes) byte = network.random_();
}

int FakeNetwork::Router::route_to(std::size_t other) const {
  const RouteTable& routes = *plane->table()->routes;
  return other + 1 < routes.size() ? raw(routes[other + 1].port) : 0;
}

AdvertVersion FakeNetwork::Router::version_of(std::size_t origin, std::uint16_t part) const {
  AdvertVersion version;
  plane->for_each_advert([&](const Advert& advert) {
    if (advert.key() == AdvertKey{static_cast<RouterId>(origin + 1), part}) version = advert.version();
  });
  return version;
}

FakeNetwork::FakeNetwork(std::size_t count, const std::vector<std::pair<std::size_t, std::size_t>>& links) {
  for (std::size_t i = 0; i < count; ++i) {
    routers_.emplace_back(*this, i).settings = {.id = static_cast<RouterId>(i + 1),
                                                .name = std::to_string(i),
                                                .mode = Mode::kLegacy,
                                                .keys = {{KeyId{1}, {42}}}};
  }
  for (const auto& [a, b] : links) {
    auto& at_a = routers_[a].settings.ports;
    auto& at_b = routers_[b].settings.ports;
    const auto port_a = static_cast<PortNumber>(at_a.size() + 1);
    const auto port_b = static_cast<PortNumber>(at_b.size() + 1);
    at_a.push_back({port_a, address_of(b), port_b, 10});
    at_b.push_back({port_b, address_of(a), port_a, 10});
  }
}

Endpoint FakeNetwork::address_of(std::size_t index) {
  return {{IpFamily::kV4, {192, 0, 2, static_cast<std::uint8_t>(index)}}, static_cast<std::uint16_t>(index)};
}

void FakeNetwork::start(std::size_t index, SequenceHints hints) {
  Router& router = routers_[index];
  router.inbox.clear();
  router.events.clear();
  router.job.reset();
  router.links.emplace(LinkSettings{}, router, router.drops, router.bad_records, router.bad_records);
  router.plane = std::make_unique<ControlPlane>(router.settings, PathSettings{}, hints, router, now_);
}

void FakeNetwork::start_all() {
  for (std::size_t i = 0; i < routers_.size(); ++i) start(i);
  run(1s);
}

void FakeNetwork::apply_settings(std::size_t index) {
  routers_[index].plane->reconfigure(routers_[index].settings, {}, now_);
}

void FakeNetwork::Router::run_links() {
  if (std::exchange(installed_ports, plane->table()->ports) != installed_ports)
    links->install(settings.id, *installed_ports);
  for (std::size_t port = 1; network.carries_data && port < installed_ports->size(); ++port) {
    if (links->next_routers()[port] == RouterId::kNone) continue;
    const Bytes payload(100);
    Record record{{.size = sizeof(RecordHeader) + 100}, {}, payload};
    DataLink& link = *links->at(PortNumber(port));
    if (ClassQueue* queue = link.queue_for(record, 0))
      link.send(*queue, record, {settings.id, PortNumber(port)}, 0);
  }
  links->advance();
  links->take_returned();
  links->take_detoured();
}

void FakeNetwork::step(Router& router) {
  router.links->set_time(now_);
  for (; !router.inbox.empty() && router.inbox.front().due <= now_; router.inbox.pop_front()) {
    const Flight& flight = router.inbox.front();
    if (flight.channel == Channel::kData &&
        load<DatagramHeader>(flight.bytes.data()).kind < DatagramKind::kReport) {
      router.pulses.push_back(flight);
    } else if (flight.channel == Channel::kData) {
      router.links->receive(flight.bytes, 0, [](ByteView, const Crossing&) {});
    } else {
      router.plane->receive(flight.bytes, flight.source.value_or(address_of(flight.from)), now_,
                            address_of(router.index).address);
    }
  }
  if (now_ >= router.plane->next_look()) {
    for (const Flight& pulse : std::exchange(router.pulses, {}))
      router.plane->receive_pulse(pulse.bytes, pulse.source.value_or(address_of(pulse.from)), pulse.due,
                                  now_);
  }
  router.run_links();
  if (router.job) {
    router.job->run();
    router.plane->finish_job(std::move(router.job));
  }
  router.plane->advance(now_);
}

void FakeNetwork::run(Duration span) {
  run_until([] { return false; }, span);
}

Duration FakeNetwork::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant start = now_;
  while (now_ - start < limit && !done()) {
    now_ += 1ms;
    for (Router& router : routers_) {
      if (router.plane && !router.paused) step(router);
    }
  }
  return now_ - start;
}

bool FakeNetwork::databases_agree() const {
  return std::all_of(routers_.begin(), routers_.end(), [&](const Router& router) {
    return router.plane->database_digest() == routers_[0].plane->database_digest();
  });
}

}  // namespace plantain
