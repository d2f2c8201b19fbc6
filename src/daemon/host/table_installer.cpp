#include "daemon/host/table_installer.hpp"

#include "runtime/base/kernel_settings.hpp"
#include "runtime/fib/capture_lease.hpp"

namespace plantain {
namespace {

// Until the capture's rules have changed, packets that miss the table would take BGP's routes.
constexpr Duration kLingering = 1s;

}  // namespace

void TableInstaller::set_surroundings(InstalledTable::Surroundings surroundings) {
  new_surroundings_.put(std::move(surroundings));
  thread_.wake();
}

// A border's withdrawal reaches other networks, so it waits longer.
void TableInstaller::guard(std::optional<std::uint32_t> table, RouterId router, Duration dead) {
  sentinel_.guard({table.value_or(0), has_igp_ ? inward_bypass_of(router) : 0,
                   CaptureLease::kLength + (has_igp_ ? Duration{} : dead)});
}

// Most forwarding tables differ only in their paths, and wake nobody.
void TableInstaller::install(std::optional<std::uint32_t> table, const ForwardingTable& forwarding) {
  if (!forwarding.prefixes || !forwarding.routes || (!table && !last_given_.table)) return;
  ForwardingTable& given = last_given_.forwarding;
  const auto wanted =
      std::tie(table, forwarding.self, forwarding.prefixes, forwarding.routes, forwarding.hopeful_routes);
  auto last = std::tie(last_given_.table, given.self, given.prefixes, given.routes, given.hopeful_routes);
  if (last == wanted) return;
  last = wanted;
  ++last_given_.number;
  new_order_.put(last_given_);
  thread_.wake();
}

void TableInstaller::take_order() {
  const std::unique_ptr<Order> news = new_order_.take();
  if (const auto changed = new_surroundings_.take()) surroundings_ = std::move(*changed);
  const Instant now = Instant::clock::now();
  if (news && order_.table && !has_igp_) lingers_until_ = now + kLingering;
  if (news) order_ = std::move(*news);
  const int index = device_->index();
  const bool is_unwanted = order_.table != table_number_ && (order_.table || now >= lingers_until_);
  if (std::exchange(device_index_, index) != index || is_unwanted) {
    table_.reset();
    installed_ = refused_ = 0;
    if (table_number_ && !order_.table)
      remove_routers_routes(fence_table_of(order_.forwarding.self),
                            [](const auto&... /*route*/) { return true; });
    table_number_ = order_.table;
  }
  if (!order_.table || (table_ && !news)) return;
  if (!table_) table_.emplace(*order_.table, order_.forwarding.self, index, has_igp_);
  table_->follow(order_.forwarding);
}

StepThread::Rest TableInstaller::step() {
  take_order();
  if (!table_) {
    finished_ = order_.number;
    return {};
  }
  if (!order_.table) return {lingers_until_};
  table_->set_surroundings(surroundings_);
  if (has_lost_routes_.exchange(false)) table_->check_now();
  const Instant due = table_->step();
  installed_ = table_->written();
  refused_ = table_->refused();
  finished_ = table_->is_behind() ? 0 : order_.number;
  return {due, table_->descriptor()};
}

}  // namespace plantain
