#include "daemon/igp/igp_agent.hpp"

#include <net/if.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include "common/input/input_error.hpp"
#include "core/igp/igp_detours.hpp"
#include "core/igp/link_addresses.hpp"
#include "core/igp/own_tunnels.hpp"

namespace plantain {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kHostInterval = 1s;
constexpr Duration kRenewalInterval = CaptureLease::kLength / 3;
// At most one batch in each rest, so that a flood takes little of a core.
constexpr std::size_t kIntroductionsPerStep = 64;
constexpr Duration kRestFromFlood = 5ms;
constexpr std::size_t kRoomForIntroduction = 128;

std::uint64_t draw_nonce() {
  std::uint64_t nonce = 0;
  randombytes_buf(&nonce, sizeof nonce);
  return nonce;
}

// Without them the numbers are new, which costs only what rule S5 says.
std::string read_numbers(const std::filesystem::path& file) try {
  return std::filesystem::exists(file) ? read_text_file(file, kMebibyte) : "";
} catch (const std::runtime_error& error) {
  spdlog::warn("the tunnels get new port numbers: {}", error.what());
  return {};
}

void write_numbers(const std::filesystem::path& file, const std::string& text) try {
  std::filesystem::create_directories(file.parent_path());
  write_text_file(file, text);
} catch (const std::runtime_error& error) {
  spdlog::warn("cannot store the tunnels' port numbers: {}", error.what());
}

std::vector<IpPrefix> devices_prefixes(const RouterConfig& config) {
  const auto& all = config.router.prefixes.sorted();
  if (config.access.tun_prefixes.empty()) return {all.begin(), all.end()};
  std::vector<IpPrefix> covered;
  std::ranges::set_difference(all, PrefixCover(config.access.tun_prefixes).not_covered(all),
                              std::back_inserter(covered));
  return covered;
}

// With the addresses that its datagrams bear.
TunnelPort without_aliases(TunnelPort port, const IpPrefix& markers) {
  auto& [near, far] = port.tunnel.ends;
  port.address = on_the_wire(port.address, near.router, markers);
  far.address.address = on_the_wire(far.address.address, far.router, markers);
  if (port.far_end) port.far_end->address = on_the_wire(port.far_end->address, far.router, markers);
  return port;
}

}  // namespace

IgpAgent::IgpAgent(const RouterConfig& config, Listener listener)
    : self_(config.router.id),
      numbers_file_(config.state_dir / "tunnel-ports"),
      listener_(std::move(listener)),
      socket_(
          {config.listen.address, static_cast<std::uint16_t>(config.listen.port + kIntroductionPortOffset)}),
      host_(self_, config.access.tun, socket_),
      keys_(config.router.keys),
      prefixes_(config.access.tun, devices_prefixes(config)),
      probes_(draw_nonce),
      state_(config),
      published_(state_),
      reader_(self_, state_.config),
      batch_(kIntroductionsPerStep, kRoomForIntroduction),
      disk_([] { set_up_thread("igp-state"); }) {}

void IgpAgent::reconfigure(const RouterConfig& config) {
  new_order_.put({IgpState(config).config, config.router.keys, devices_prefixes(config)});
  thread_.wake();
}

void IgpAgent::note_routes(std::shared_ptr<const RouteTable> routes) {
  new_routes_.put(std::move(routes));
  thread_.wake();
}

void IgpAgent::note_loads(const LoadReport& loads) {
  std::set<PortNumber> full;
  for (const LinkPrice& link : loads) {
    if (link.is_full) full.insert(link.port);
  }
  new_full_ports_.put(std::move(full));
}

void IgpAgent::show_life(Duration workers_overdue, Instant now) {
  // Early, if the thread is awake anyway.
  if (now < renew_at_ - kRenewalInterval / 4) return;
  renew_at_ = now + kRenewalInterval;
  if (workers_overdue < kRenewalInterval) host_.renew_lease();
}

StepThread::Rest IgpAgent::step() {
  const Instant now = Instant::clock::now();
  if (!ports_) {
    socket_.set_mark(kLinkMark);
    socket_.allow_any_source();
    stored_numbers_ = read_numbers(numbers_file_);
    ports_ = std::make_unique<TunnelPorts>(self_, PortNumbers(stored_numbers_, now), draw_nonce);
  }
  take_order(now);
  take_routes(now);
  if (now >= poll_at_) {
    follow_igp(now);
    follow_prefixes();
    follow_loads(now);
  }
  const std::span<const ReceivedMessage> messages = socket_.receive(batch_);
  for (const ReceivedMessage& message : messages) {
    const std::optional<Introduction> heard = decode_introduction(message.bytes, keys_);
    const IpAddress& source = message.sender.address;
    if (!heard || (source != heard->from && !state_.config.markers.contains(source))) continue;
    ports_->hear(*heard, now);
    probes_.hear(*heard);
  }
  const std::vector<TunnelPorts::Outgoing> outgoing = ports_->advance(Instant::clock::now());
  const bool has_new_ports = ports_->take_news();
  if (has_new_ports) probes_.follow(ports_->ports());
  const std::vector<SourceProbes::Probe> probes = probes_.advance(state_.spare, now);
  if (probes_.take_news() || has_new_ports || state_.moved != published_.moved ||
      state_.is_detour != published_.is_detour)
    publish();
  for (const TunnelPorts::Outgoing& each : outgoing) send(each, each.introduction.from);
  for (const SourceProbes::Probe& probe : probes) send(probe, probe.source);
  if (messages.size() == batch_.capacity()) return {now + kRestFromFlood};
  return {poll_at_, socket_.descriptor()};
}

void IgpAgent::send(const TunnelPorts::Outgoing& outgoing, const IpAddress& source) {
  const auto& [introduction, interface] = outgoing;
  const IpPrefix& markers = state_.config.markers;
  const Endpoint to{on_the_wire(introduction.to, introduction.receiver, markers),
                    static_cast<std::uint16_t>(state_.udp_port + kIntroductionPortOffset)};
  if (const unsigned index = ::if_nametoindex(interface.c_str()))
    socket_.send({to, {on_the_wire(source, self_, markers), index}},
                 encode_introduction(introduction, keys_.front()));
}

void IgpAgent::take_order(Instant now) {
  const std::unique_ptr<Order> order = new_order_.take();
  if (!order) return;
  keys_ = order->keys;
  prefixes_.set(std::move(order->prefixes));
  if (std::exchange(state_.config, order->igp) == order->igp) return;
  reader_ = {self_, state_.config};
  poll_at_ = now;
  publish();
}

void IgpAgent::take_routes(Instant now) {
  const auto news = new_routes_.take();
  if (!news) return;
  routes_ = std::move(*news);
  if (!state_.map || now < may_poll_early_at_ || absent() == choice_.absent) return;
  poll_at_ = now;
  may_poll_early_at_ = now + kPollInterval;
}

std::set<RouterId> IgpAgent::absent() const {
  std::set<RouterId> absent;
  for (const IgpMap* const map : reader_.maps()) {
    for (const auto& [id, node] : map->upgraded()) {
      const bool answers = routes_ && reaches(*routes_, id) && (*routes_)[raw(id)].distance < kSuspectPenalty;
      if (id != self_ && !answers) absent.insert(id);
    }
  }
  return absent;
}

IgpAgent::Choice IgpAgent::choose_on(const std::shared_ptr<const IgpMap>& first_map) {
  Choice choice{first_map, absent(), reader_.unjoined()};
  for (const IgpMap* const map : reader_.maps())
    std::ranges::copy(map->unusable(), std::back_inserter(choice.unusable));
  for (const IgpArea& area : *reader_.areas()) {
    if (choose_area({&area, 1}, self_, state_.config.markers) == nullptr)
      choice.unusable.push_back(
          fmt::format("{} is left out, since this router's marker does not count there", area.name));
  }
  const std::vector<Tunnel> wanted = own_tunnels(reader_.maps(), choice.absent, self_);
  choice.tunnels = host_.locate(wanted, reader_.aliased_links(), choice.unusable);
  for (const IgpMap* const map : reader_.maps())
    fit_to_interfaces(choice.tunnels, *map,
                      [](const std::string& name) { return ::if_nametoindex(name.c_str()); });
  return choice;
}

void IgpAgent::follow_igp(Instant now) try {
  poll_at_ = now + kPollInterval;
  const std::shared_ptr<const IgpMap> map = reader_.read(now);
  const bool is_outdated = map != choice_.map || absent() != choice_.absent;
  if (!is_outdated && state_.map && now < keep_host_at_) return;
  keep_host_at_ = now + kHostInterval;
  const bool has_news = is_outdated || host_.has_new_addresses();
  if (has_news) choice_ = choose_on(map);
  host_.keep();
  host_.find_backbone(reader_.maps(), self_, state_.config.markers);
  if (!has_news && state_.map) return;
  if (std::exchange(state_.map, map) != map) {
    state_.areas = reader_.areas();
    state_.is_detour = nullptr;
    state_.spare = spare_addresses(state_.config.markers, *map);
  }
  state_.unusable = choice_.unusable;
  state_.problem.clear();
  ports_->want(choice_.tunnels, Instant::clock::now());
} catch (const std::runtime_error& error) {
  if (std::exchange(state_.problem, error.what()) == error.what()) return;
  state_.map = nullptr;
  state_.unusable.clear();
  ports_->want({}, Instant::clock::now());
}

void IgpAgent::follow_prefixes() try {
  if (!state_.map || state_.map->upgraded().size() < 2) return;
  const RouterId far = std::ranges::find_if(state_.map->upgraded(), [this](const auto& box) {
                         return box.first != self_;
                       })->first;
  prefixes_.look(host_.backbone(), marker_of(far, state_.config.markers).address);
  state_.moved = prefixes_.moved();
} catch (const std::runtime_error& error) {
  spdlog::debug("igp: {}", error.what());
}

void IgpAgent::follow_loads(Instant now) {
  if (const auto news = new_full_ports_.take()) full_ports_ = std::move(*news);
  if (!state_.map) return;
  state_.too_narrow = narrow_.review(state_.ports, state_.with_spare_sources, full_ports_, now);
  std::set<RouterId> behind;
  for (std::size_t id = 0; routes_ && !state_.too_narrow.empty() && id < routes_->size(); ++id) {
    if (state_.too_narrow.contains((*routes_)[id].port)) behind.insert(static_cast<RouterId>(id));
  }
  if (const bool is_so = is_beside_0_10_; std::exchange(was_beside_0_10_, is_so) != is_so)
    state_.is_detour = nullptr;
  if (std::exchange(behind_narrow_, behind) == behind && state_.is_detour) return;
  std::vector<IgpDetours> detours;
  for (const IgpMap* const map : reader_.maps()) detours.emplace_back(*map, self_, was_beside_0_10_);
  state_.is_detour = std::make_shared<DetourTest>([detours, behind](const IpPrefix& prefix, RouterId owner) {
    return behind.contains(owner) ||
           std::ranges::any_of(detours, [&](const IgpDetours& each) { return each(prefix, owner); });
  });
}

void IgpAgent::publish() {
  state_.with_spare_sources = probes_.passing();
  state_.ports = ports_->ports();
  for (TunnelPort& port : state_.ports) port = without_aliases(std::move(port), state_.config.markers);
  state_.without_number = ports_->without_number();
  listener_(std::make_shared<const IgpState>(state_));
  log_changes(std::exchange(published_, state_), state_);
  if (std::string numbers = ports_->numbers().to_text(); numbers != stored_numbers_) {
    disk_.post([file = numbers_file_, numbers] { write_numbers(file, numbers); });
    stored_numbers_ = std::move(numbers);
  }
}

}  // namespace plantain
