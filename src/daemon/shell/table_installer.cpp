#include "daemon/shell/table_installer.hpp"

namespace plantain {
namespace {

// A few milliseconds' worth.
constexpr std::size_t kRoutesPerStep = 256;

}  // namespace

// Most forwarding tables differ only in their paths, and wake nobody.
void TableInstaller::install(std::optional<std::uint32_t> table, const ForwardingTable& forwarding) {
  if (!forwarding.prefixes || !forwarding.routes || (!table && !last_given_.table)) return;
  ForwardingTable& given = last_given_.forwarding;
  const auto wanted =
      std::tie(table, forwarding.self, forwarding.prefixes, forwarding.routes, forwarding.hopeful_routes);
  auto last = std::tie(last_given_.table, given.self, given.prefixes, given.routes, given.hopeful_routes);
  if (last == wanted) return;
  last = wanted;
  new_order_.put(last_given_);
  thread_.wake();
}

void TableInstaller::take_order() {
  const std::unique_ptr<Order> news = new_order_.take();
  const int index = device_->index();
  if (std::exchange(device_index_, index) != index || (news && news->table != order_.table)) {
    writer_.reset();
    routes_ = PrefixRoutes(has_igp_);
    installed_ = refused_ = 0;
  }
  if (news) order_ = std::move(*news);
  if (!order_.table || (writer_ && !news)) return;
  if (!writer_) {
    // What a crash has left goes even if it is about to return: FRR has forgotten it, and needs the notice.
    remove_routers_routes(*order_.table, [index](std::uint32_t /*table*/, const KernelRoute& route) {
      return route.next_hops.front().interface == index;
    });
    writer_.emplace(*order_.table, index);
  }
  routes_.follow(order_.forwarding);
}

StepThread::Rest TableInstaller::step() {
  take_order();
  if (!writer_) return {};
  const std::vector<IpPrefix> changed = routes_.take_changed(kRoutesPerStep);
  for (const IpPrefix& prefix : changed) {
    std::optional<WrittenRoute> written;
    if (const auto route = routes_.route_for(prefix))
      written = {route->metric, {{device_index_, route->gateway.value_or(IpAddress{})}}};
    writer_->set(prefix, std::move(written));
  }
  const Instant next_check = writer_->mend();
  installed_ = writer_->written();
  refused_ = writer_->refused();
  return {changed.size() == kRoutesPerStep ? Instant{} : next_check};
}

}  // namespace plantain
