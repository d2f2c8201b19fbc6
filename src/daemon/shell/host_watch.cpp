#include "daemon/shell/host_watch.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "common/base/thread_priority.hpp"

namespace plantain {
namespace {

// No notice comes of a device in another namespace, and that of a carrier may be a second late.
constexpr auto kPollInterval = 40ms;
// Whoever deleted the device may be about to make it again.
constexpr Duration kReopenDelay = 1s;

}  // namespace

HostWatch::HostWatch(std::shared_ptr<TunDevice> device, std::optional<std::uint32_t> table, Listener listener)
    : device_(std::move(device)), listener_(std::move(listener)) {
  if (table) table_.emplace(*table, device_ ? device_->name() : "");
  thread_ = std::thread([this] { run(); });
}

HostWatch::~HostWatch() {
  stop_.ring();
  thread_.join();
}

void HostWatch::run() {
  set_up_thread("host");
  std::array<pollfd, 2> sources{{{stop_.descriptor(), POLLIN}, {table_ ? table_->descriptor() : -1, POLLIN}}};
  while (sources[0].revents == 0) {
    try {
      look();
    } catch (const std::runtime_error& error) {
      complain(error);
      std::this_thread::sleep_for(kPollInterval);
    }
    ::poll(sources.data(), sources.size(), table_ && table_->is_in_doubt() ? 0 : kPollInterval.count());
  }
}

void HostWatch::look() {
  if (device_) look_at_device();
  if (!table_) return;
  if (const Instant now = Instant::clock::now(); now >= poll_at_) {
    poll_at_ = now + kPollInterval / 2;
    table_->poll_carriers();
  }
  KernelTable::Changes changes = table_->update();
  if (!changes.added.empty() || !changes.removed.empty()) listener_.routes_changed(std::move(changes));
}

void HostWatch::look_at_device() {
  using enum TunDevice::State;
  const Instant now = Instant::clock::now();
  if (state_ == kGone && now >= reopen_at_) {
    reopen_at_ = now + kReopenDelay;
    device_->open();
    last_complaint_.clear();
    spdlog::warn("opened the TUN device {} again; its addresses and routes went with the old one",
                 device_->name());
  }
  const TunDevice::State state = device_->state();
  if (std::exchange(state_, state) == state) return;
  listener_.device_changed(state == kUp);
  reopen_at_ = now + kReopenDelay;
  if (state == kUp)
    return spdlog::info("the TUN device {} is up, so its prefixes are advertised", device_->name());
  spdlog::warn("the TUN device {} {}, so its prefixes are withdrawn", device_->name(),
               state == kGone ? "was deleted" : "is down");
}

void HostWatch::complain(const std::exception& error) {
  if (std::exchange(last_complaint_, error.what()) != error.what())
    spdlog::error("{}; trying again", error.what());
}

}  // namespace plantain
