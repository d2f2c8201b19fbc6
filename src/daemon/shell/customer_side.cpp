#include "daemon/shell/customer_side.hpp"

#include <sodium.h>
#include <spdlog/spdlog.h>

namespace plantain {
namespace {

std::uint64_t random_seed() {
  std::uint64_t seed = 0;
  randombytes_buf(&seed, sizeof seed);
  return seed;
}

// A network's first address is no host's, says which router speaks, and passes the host's reverse path
// filter.
void add_icmp_sources(const PrefixSet& prefixes, std::vector<IpAddress>& sources) {
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const auto found = std::ranges::find_if(prefixes.sorted(), [&](const IpPrefix& prefix) {
      return prefix.address.family == family && prefix.length + 1U < prefix.address.bits() &&
             is_routable(prefix.address);
    });
    if (found != prefixes.sorted().end()) sources.push_back(found->address);
  }
}

}  // namespace

CustomerSide::CustomerSide(const RouterConfig& config)
    : device_(config.access.tun.empty() ? nullptr
                                        : std::make_shared<TunDevice>(config.access.tun, config.workers)),
      device_prefixes_(config.access.tun_prefixes),
      table_(config.advertise_table),
      deliveries_(std::make_shared<RecentDeliveries>(random_seed())) {
  reconfigure(config);
}

void CustomerSide::watch(const std::shared_ptr<Inbox>& inbox, ControlPlane& plane,
                         const std::function<void()>& prefixes_changed) {
  if (!device_ && !table_) return;
  const auto device_changed = [=, this, &plane](bool is_up) {
    inbox->post([=, this, &plane] {
      is_device_up_ = is_up;
      device_prefixes_.empty() ? plane.withhold_prefixes(!is_up) : prefixes_changed();
    });
  };
  const auto routes_changed = [=, this, &plane](KernelTable::Changes changes) {
    inbox->post([this, &plane, held = std::move(changes)]() mutable { learn(plane, std::move(held)); });
  };
  watch_.emplace(device_, table_, HostWatch::Listener{device_changed, routes_changed});
}

void CustomerSide::learn(ControlPlane& plane, KernelTable::Changes changes) {
  const std::size_t before = std::exchange(learnt_, learnt_ + changes.added.size() - changes.removed.size());
  if (before <= kMaxPrefixesPerRouter && learnt_ > kMaxPrefixesPerRouter) {
    spdlog::error("the kernel's table {} has over {} prefixes; further ones are not advertised",
                  table_.value_or(0), kMaxPrefixesPerRouter);
  }
  plane.learn_prefixes({std::move(changes.added), std::move(changes.removed)});
}

void CustomerSide::reconfigure(const RouterConfig& config) {
  configured_ = config.router.prefixes;
  EdgePolicy::Settings settings = config.edge;
  add_icmp_sources(configured_, settings.icmp_sources);
  policy_ = std::make_shared<EdgePolicy>(std::move(settings), deliveries_);
}

PrefixSet CustomerSide::prefixes() const {
  if (is_device_up_ || device_prefixes_.empty()) return configured_;
  std::vector<IpPrefix> rest = configured_.sorted();
  for (const IpPrefix& lost : device_prefixes_) {
    std::erase_if(rest, [&](const IpPrefix& prefix) {
      return prefix.length >= lost.length && lost.contains(prefix.address);
    });
  }
  return PrefixSet(std::move(rest));
}

std::shared_ptr<const ForwardingTable> CustomerSide::with_policy(ForwardingTable table) const {
  table.edge = policy_;
  return std::make_shared<ForwardingTable>(std::move(table));
}

}  // namespace plantain
