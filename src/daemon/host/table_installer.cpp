#include "daemon/host/table_installer.hpp"

#include "runtime/fib/capture_lease.hpp"

namespace plantain {

void TableInstaller::avoid(std::shared_ptr<const DetourTest> is_detour) {
  new_detours_.put(std::move(is_detour));
  thread_.wake();
}

// A border withdraws when the others would give it up.
void TableInstaller::guard(RouterId router, Duration dead) {
  supervisor_.guard(has_igp_ ? Supervisor::Order{router, false, CaptureLease::kLength}
                             : Supervisor::Order{router, true, dead + SteadyRoutes::kRemovalDelay,
                                                 SteadyRoutes::kRemovalDelay});
}

// Most forwarding tables differ only in their paths, and wake nobody.
void TableInstaller::install(const ForwardingTable& forwarding, bool steps_aside) {
  const bool is_wanted = !steps_aside;
  if (!forwarding.prefixes || !forwarding.routes || (!is_wanted && !last_given_.is_wanted)) return;
  ForwardingTable& given = last_given_.forwarding;
  const auto wanted =
      std::tie(is_wanted, forwarding.self, forwarding.prefixes, forwarding.routes, forwarding.hopeful_routes);
  auto last = std::tie(last_given_.is_wanted, given.self, given.prefixes, given.routes, given.hopeful_routes);
  if (last == wanted) return;
  last = wanted;
  ++last_given_.number;
  new_order_.put(last_given_);
  thread_.wake();
}

void TableInstaller::leave() {
  is_leaving_ = true;
  thread_.wake();
}

StepThread::Rest TableInstaller::step() {
  if (is_leaving_) {
    if (beside_bgp_) fence_single_addresses(order_.forwarding.self, device_index_, [] { return false; });
    beside_bgp_.reset();
    return {};
  }
  const std::unique_ptr<Order> news = new_order_.take();
  if (news) order_ = std::move(*news);
  if (const auto changed = new_detours_.take()) is_detour_ = std::move(*changed);
  const int index = device_->index();
  if (std::exchange(device_index_, index) != index || !order_.is_wanted) {
    beside_igp_.reset();
    beside_bgp_.reset();
    installed_ = refused_ = 0;
  }
  if (!order_.is_wanted) {
    finished_ = order_.number;
    return {};
  }
  const bool is_new = !beside_igp_ && !beside_bgp_;
  if (!has_igp_)
    return keep(is_new ? beside_bgp_.emplace(order_.forwarding.self, index) : *beside_bgp_, is_new || news);
  if (is_new) beside_igp_.emplace(order_.forwarding.self, index);
  beside_igp_->avoid(is_detour_);
  return keep(*beside_igp_, is_new || news);
}

template <typename Table>
StepThread::Rest TableInstaller::keep(Table& table, bool has_news) {
  if (has_news) table.follow(order_.forwarding);
  if (has_lost_routes_.exchange(false)) table.check_now();
  const Instant due = table.step();
  installed_ = table.writer().written();
  refused_ = table.writer().refused();
  finished_ = table.is_behind() ? 0 : order_.number;
  return {due, table.descriptor()};
}

}  // namespace plantain
