#include "runtime/table_lengths.hpp"

#include <utility>

#include "runtime/capture_settings.hpp"
#include "runtime/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

// By a blackhole, unreachable or prohibit route. libnl's own codes do not tell those from having no route.
bool is_discarded_uncaptured(const IpAddress& address, nl_sock& socket) {
  Request request = route_request(address, std::nullopt);
  require(nla_put_u32(request.message(), RTA_MARK, kLinkMark));
  int error = 0;
  const auto note = [](sockaddr_nl* /*sender*/, nlmsgerr* answer, void* noted) -> int {
    *static_cast<int*>(noted) = -answer->error;
    return NL_STOP;
  };
  require(nl_socket_modify_err_cb(&socket, NL_CB_CUSTOM, note, &error));
  require(nl_send_auto(&socket, request.message()));
  receive(socket, [](const nlmsghdr& /*route*/) {});
  return error == EINVAL || error == EHOSTUNREACH || error == EACCES;
}

}  // namespace

const TableLengths::Lengths& TableLengths::read_on() {
  constexpr int kMostBatches = 8;
  std::optional<RouteDump> dump = std::exchange(dump_, std::nullopt);  // A failure begins it again.
  if (!dump) dump.emplace(table_, family_, RouteDump::kLongestBatch, kCaptureProtocol);
  const auto socket = open_socket();
  for (int count = 0; count < kMostBatches; ++count) {
    const RouteDump::Batch batch = dump->next();
    for (const RouteMessage& entry : batch.entries) {
      const auto& [address, length] = entry.prefix;
      in_this_dump_[length] |= length > 0 && is_discarded_uncaptured(address, *socket);
    }
    if (batch.is_last) return known_ = std::exchange(in_this_dump_, {});
  }
  dump_ = std::move(dump);
  for (const auto& [length, is_discarded] : in_this_dump_) known_[length] |= is_discarded;
  return known_;
}

}  // namespace plantain
