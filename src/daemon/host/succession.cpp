#include "daemon/host/succession.hpp"

#include <linux/if_tun.h>
#include <net/if.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include "runtime/udp/socket_group.hpp"

namespace plantain {
namespace {

constexpr Duration kLookInterval = 250ms;
static_assert(Keeper::kOthersLast == kLongestWaitToEnter, "what waits longer in the device is dropped");

std::uint64_t random_seed() {
  std::uint64_t seed = 0;
  randombytes_buf(&seed, sizeof seed);
  return seed;
}

bool is_ready_made(const FileDescriptor& queue) {
  ifreq request{};
  return ::ioctl(queue.get(), TUNGETIFF, &request) == 0 && (request.ifr_flags & IFF_PERSIST) != 0;
}

}  // namespace

// Beside an IGP, the host has other ways for the device's packets once that has lost its carrier.
Succession::Succession(const RouterConfig& config, bool is_wanted)
    : keeps_device_(!config.igp), routes_own_device_(config.capture.is_on()) {
  if (!is_wanted) {
    deliveries_ = std::make_shared<RecentDeliveries>(random_seed());
    return;
  }
  // Whatever else has changed, the next user of the device must be able to free it.
  keeper_.emplace(config.access.tun.empty() ? to_string(config.listen) : config.access.tun);
  std::vector<FileDescriptor> left = keeper_->inherit();
  if (left.empty()) left.emplace_back();
  deliveries_ = std::make_shared<RecentDeliveries>(random_seed(), std::move(left.front()));
  std::move(left.begin() + 1, left.end(), std::back_inserter(device_.queues));
  device_.read_until = deliveries_->inputs_read_until();
  if (deliveries_->is_inherited()) spdlog::debug("the last life's deliveries are known");
}

// If the router makes the device and the host then routes into it, the host does that at each start, and
// expects a new one.
std::vector<FileDescriptor> Succession::queues_to_keep(const TunDevice* device) const {
  if (device == nullptr || !keeps_device_) return {};
  std::vector<FileDescriptor> queues = device->queues();
  if (!routes_own_device_ && !is_ready_made(queues.front())) queues.clear();
  return queues;
}

void Succession::keep(const TunDevice* device, Instant read_until, Instant now) {
  deliveries_->note_inputs_read_until(read_until);
  if (!keeper_ || now < next_look_) return;
  next_look_ = now + kLookInterval;
  const int index = device != nullptr ? device->index() : 0;
  if (kept_index_ == index && keeper_->is_running()) return;
  try {
    if (!deliveries_->file()) throw std::runtime_error("cannot make a file in memory");
    const std::vector<FileDescriptor> queues = queues_to_keep(device);
    std::vector<int> descriptors{deliveries_->file().get()};
    for (const FileDescriptor& queue : queues) descriptors.push_back(queue.get());
    keeper_->keep(descriptors);
    kept_index_ = index;
    has_warned_ = false;
  } catch (const std::runtime_error& error) {
    if (!std::exchange(has_warned_, true)) spdlog::warn("a restart will lose packets: {}", error.what());
  }
}

}  // namespace plantain
