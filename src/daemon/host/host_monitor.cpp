#include "daemon/host/host_monitor.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "common/base/thread_priority.hpp"
#include "core/linkstate/settings.hpp"
#include "daemon/process/watched_step.hpp"
#include "runtime/netlink/interface_settings.hpp"

namespace plantain {
namespace {

// No notice comes of a device in another namespace, and that of a carrier may be a second late.
constexpr auto kPollInterval = 40ms;
// Whoever deleted the device may be about to make it again.
constexpr Duration kReopenDelay = 1s;
// To say whether a device has a route, the kernel walks all of its tables. Rests go by the CPU time that
// was spent, or they would multiply a stall.
constexpr int kSetUpRestFactor = 10;
constexpr Duration kCheckInterval = 200ms;
// A check asks about every port, so a router with hundreds takes longer between them.
constexpr int kCheckRestFactor = 50;
constexpr Duration kLongestCheckInterval = 1s;
// So that a removed rule is back within a second, the look itself included.
constexpr Duration kLongestCaptureInterval = 750ms;

Duration cpu_spent() { return cpu_time(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace

HostMonitor::HostMonitor(std::shared_ptr<TunDevice> device, std::optional<std::uint32_t> table,
                         Listener listener)
    : device_(std::move(device)), listener_(std::move(listener)) {
  if (table) table_.emplace(*table, kMaxPrefixesPerRouter, listener_.circuits_failed);
  thread_ = std::thread([this] { run(); });
}

HostMonitor::~HostMonitor() {
  stop_.ring();
  thread_.join();
}

void HostMonitor::run() {
  set_up_thread("host");
  std::array<pollfd, 2> sources{
      {{stop_.descriptor(), POLLIN}, {table_ ? table_->copy().descriptor() : -1, POLLIN}}};
  while (sources[0].revents == 0) {
    const WatchedStep watched;
    // Each has its turn, whatever becomes of the others. Notices come first, since any question waits while
    // the kernel removes the routes of the circuit that they tell of.
    for (const auto look :
         {&HostMonitor::look_at_table, &HostMonitor::end_first_reading, &HostMonitor::poll_carriers,
          &HostMonitor::look_at_device, &HostMonitor::check_device, &HostMonitor::keep_capture}) {
      try {
        (this->*look)();
      } catch (const std::runtime_error& error) {
        complain(error);
        std::this_thread::sleep_for(kPollInterval);
      }
    }
    ::poll(sources.data(), sources.size(), table_ && table_->copy().is_reading() ? 0 : kPollInterval.count());
  }
  try {
    if (capture_) capture_->end();
  } catch (const std::runtime_error& error) {
    spdlog::error("rules are left: {}", error.what());
  }
}

void HostMonitor::look_at_table() {
  if (!table_) return;
  if (device_) table_->copy().set_own_device(device_->index());
  const bool was_over_limit = table_->is_over_limit();
  KernelTable::Changes changes = table_->update();
  if (!changes.added.empty() || !changes.removed.empty()) listener_.routes_changed(std::move(changes));
  if (was_over_limit == table_->is_over_limit()) return;
  listener_.limit_crossed(!was_over_limit);
  if (was_over_limit) return spdlog::info("all prefixes of the kernel's table are advertised again");
  spdlog::error(
      "the kernel's table has over {} prefixes; further ones are not advertised until there is room",
      kMaxPrefixesPerRouter);
}

void HostMonitor::poll_carriers() {
  if (table_) table_->copy().poll_carriers();
}

void HostMonitor::end_first_reading() {
  if (!table_) return;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    if (table_->copy().has_been_read(family) && unread_.erase(family) != 0) listener_.table_read(family);
  }
}

void HostMonitor::look_at_device() {
  using enum TunDevice::State;
  if (!device_) return;
  const Instant now = Instant::clock::now();
  if (state_ == kGone && !is_bare_ && now >= look_again_at_) {
    look_again_at_ = now + kReopenDelay;
    device_->open();
    is_bare_ = true;
    look_again_at_ = now;
    last_complaint_.clear();
    spdlog::warn(
        "opened the TUN device {} again; its prefixes stay withdrawn until it has an address or a route",
        device_->name());
  }
  if (is_bare_ && now < look_again_at_) return;
  const Duration spent = cpu_spent();
  const bool is_usable = !is_bare_ || device_->is_set_up();
  const TunDevice::State state = device_->state();
  if (is_bare_) {
    is_bare_ = !is_usable && state != kGone;
    look_again_at_ = now + (is_bare_ ? kSetUpRestFactor * (cpu_spent() - spent) : kReopenDelay);
  }
  if (is_bare_ || std::exchange(state_, state) == state) return;
  listener_.device_changed(state == kUp);
  look_again_at_ = now + kReopenDelay;
  if (state == kUp)
    return spdlog::info("the TUN device {} is up, so its prefixes are advertised", device_->name());
  spdlog::warn("the TUN device {} {}, so its prefixes are withdrawn", device_->name(),
               state == kGone ? "was deleted" : "is down");
}

void HostMonitor::check_device() {
  const Instant now = Instant::clock::now();
  if (const auto news = new_icmp_source_.take()) {
    icmp_source_ = std::move(*news);
    check_at_ = now;
  }
  if (const auto news = new_links_.take()) links_ = std::move(*news);
  if (!device_ || now < check_at_) return;
  check_at_ = now + kCheckInterval;
  const Duration spent = cpu_spent();
  device_->count_drops();
  check_ipv6();
  if (state_ == TunDevice::State::kUp) icmp_source_.run(*device_, firewall_);
  std::set<PortNumber> found = tunnelled_through(*device_, links_);
  // With [capture], no route of the main table's need lead into the device.
  if (capture_ && !capture_->is_on() && icmp_source_.policy) {
    // The device is no tunnel of a link's, and refuses a link's own datagrams by itself.
    std::map<PortNumber, Destination> links = links_;
    std::erase_if(links, [&](const auto& link) { return kernel_way_to(link.second) == device_->index(); });
    found.merge(probes_.run(links, icmp_source_.policy->sizes()));
  }
  const std::set<PortNumber> before = std::exchange(tunnelled_, std::move(found));
  check_at_ =
      now + std::clamp(kCheckRestFactor * (cpu_spent() - spent), kCheckInterval, kLongestCheckInterval);
  if (tunnelled_ == before) return;
  listener_.tunnels_changed(tunnelled_);
  for (const PortNumber port : tunnelled_) {
    if (before.contains(port)) continue;
    spdlog::warn(
        "port {}: the host routes its tunnel into the TUN device, so it is down until there is another route",
        raw(port));
  }
}

// Nothing can be seen of a device in another namespace.
void HostMonitor::check_ipv6() {
  const std::optional<KernelInterface> found = kernel_interface(device_->index());
  const bool has_ipv6 = !found || !found->is_tun || found->has_ipv6;
  if (std::exchange(has_ipv6_, has_ipv6) == has_ipv6) return;
  if (table_) table_->set_takes_ipv6(has_ipv6);
  listener_.ipv6_changed(has_ipv6);
  if (has_ipv6) return spdlog::info("the TUN device {} has IPv6 again", device_->name());
  spdlog::info("the TUN device {} has no IPv6, so no IPv6 prefix is advertised for it", device_->name());
}

void HostMonitor::keep_capture() {
  const Instant now = Instant::clock::now();
  if (const auto news = new_capture_.take()) {
    capture_ = std::move(*news);
    warnings_.clear();
    keep_capture_at_ = now;
  }
  if (!device_ || !capture_ || now < keep_capture_at_ || device_->state() != TunDevice::State::kUp) return;
  keep_capture_at_ = now + kLongestCheckInterval;  // If it fails.
  if (may_have_stray_routes_) capture_->remove_stray_routes(device_->index());
  may_have_stray_routes_ = false;
  const Duration spent = cpu_spent();
  capture_->keep(device_->index());
  const Capture::OwnSources& own = capture_->own_sources();
  if (std::exchange(own_sources_, own) != own) listener_.own_sources_changed(own);
  for (const std::string& line : capture_->warnings()) {
    if (!warnings_.contains(line)) spdlog::warn(line);
  }
  warnings_ = capture_->warnings();
  keep_capture_at_ =
      now + std::clamp(kCheckRestFactor * (cpu_spent() - spent), kCheckInterval, kLongestCaptureInterval);
}

void HostMonitor::complain(const std::exception& error) {
  if (std::exchange(last_complaint_, error.what()) != error.what())
    spdlog::error("{}; trying again", error.what());
}

}  // namespace plantain
