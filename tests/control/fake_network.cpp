#include "control/fake_network.hpp"

namespace plantain {

void FakeNetwork::Router::send(PortNumber port, Channel channel, ByteView datagram) {
  const std::size_t to = settings.ports.at(raw(port) - 1).neighbor_address.port;
  Flight flight{index, to, port, channel, {datagram.begin(), datagram.end()}, network.now_ + network.delay};
  if (!network.lose(flight) && network[to].plane) network[to].inbox.push_back(std::move(flight));
}

DataArrivals FakeNetwork::Router::data_arrivals(PortNumber port) { return data[raw(port)]; }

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

Endpoint FakeNetwork::address_of(std::size_t index) { return {{}, static_cast<std::uint16_t>(index)}; }

void FakeNetwork::start(std::size_t index, SequenceHints hints) {
  Router& router = routers_[index];
  router.inbox.clear();
  router.events.clear();
  router.job.reset();
  router.plane = std::make_unique<ControlPlane>(router.settings, PathSettings{}, hints, router, now_);
}

void FakeNetwork::start_all() {
  for (std::size_t i = 0; i < routers_.size(); ++i) start(i);
  run(1s);
}

void FakeNetwork::apply_settings(std::size_t index) {
  routers_[index].plane->reconfigure(routers_[index].settings, {}, now_);
}

void FakeNetwork::Router::count_data_beside(ByteView beat) {
  const PortNumber port = load<DatagramHeader>(beat.data()).to_port;
  const PortTable& ports = *plane->table()->ports;
  if (raw(port) >= ports.size() || !ports[raw(port)].session) return;
  const std::uint64_t epoch = ports[raw(port)].session->epoch;
  DataArrivals& arrivals = data[raw(port)];
  if (arrivals.epoch != epoch) arrivals = {epoch};
  arrivals.expected = ++arrivals.accepted;
}

void FakeNetwork::step(Router& router) {
  for (; !router.inbox.empty() && router.inbox.front().due <= now_; router.inbox.pop_front()) {
    if (carries_data && router.inbox.front().channel == Channel::kBeat)
      router.count_data_beside(router.inbox.front().bytes);
    router.plane->receive(router.inbox.front().bytes, address_of(router.inbox.front().from), now_);
  }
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
