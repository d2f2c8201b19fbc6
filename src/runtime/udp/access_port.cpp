#include "runtime/udp/access_port.hpp"

#include <stdexcept>

namespace plantain {
namespace {

const Endpoint& permitted_listen(const AccessSettings& settings) {
  if (!is_loopback(settings.listen.address) && !settings.allow_remote) {
    throw std::runtime_error(
        "the access port " + to_string(settings.listen) +
        " is not on loopback, and it has no authentication; set allow_remote if that is meant");
  }
  return settings.listen;
}

GroupOptions dropping_stale(GroupOptions options, IoCounters& counters) {
  options.stale = &counters[IoEvent::kStale];
  options.longest_wait = kLongestWaitToEnter;
  return options;
}

}  // namespace

AccessPort::AccessPort(const AccessSettings& settings, const GroupOptions& options, IoCounters& counters)
    : settings_(settings),
      socket_(permitted_listen(settings), dropping_stale(options, counters)),
      counters_(counters) {}

void AccessPort::deliver(ByteView packet) {
  if (bundle_bytes_ + packet.size() > kMaxUdpPayload) flush();
  std::memcpy(bundle_.data() + bundle_bytes_, packet.data(), packet.size());
  bundle_bytes_ += packet.size();
  ++bundle_packets_;
  if (!settings_.bundle) flush();
}

void AccessPort::flush() {
  if (bundle_packets_ == 0) return;
  if (!settings_.deliver_to || socket_.send(*settings_.deliver_to, {bundle_.data(), bundle_bytes_}) != 0) {
    counters_[IoEvent::kDeliveryFailed].add(bundle_packets_);
  }
  bundle_bytes_ = bundle_packets_ = 0;
}

}  // namespace plantain
