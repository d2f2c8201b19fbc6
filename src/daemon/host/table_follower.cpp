#include "daemon/host/table_follower.hpp"

namespace plantain {
namespace {

// Changes that come meanwhile share one wake-up, and one copy of the tries' upper levels.
constexpr Duration kPublishInterval = 10ms;
constexpr Duration kFollowInterval = 40ms;
constexpr Duration kMainPollInterval = 250ms;
// After a reload the old exits serve meanwhile, but not for long, since nothing updates them.
constexpr Duration kLongestHandOver = 10s;

}  // namespace

void TableFollower::follow(Order order) {
  new_order_.put(std::move(order));
  thread_.wake();
}

StepThread::Rest TableFollower::step() {
  if (const auto news = new_order_.take()) {
    order_ = *news;
    if (!order_.table) publish_(nullptr);
    tables_.reset();
    if (order_.is_reload) old_exits_until_ = Instant::clock::now() + kLongestHandOver;
  }
  if (!order_.table && !order_.captured) return {};
  if (!tables_) tables_.emplace(router_, order_.table, order_.captured.value_or(std::vector<IpPrefix>{}));
  has_news_ |= tables_->update(device_->index());
  const Instant now = Instant::clock::now();
  const auto exits = has_news_ && now >= publish_at_ ? tables_->exits() : nullptr;
  if (exits && (now >= old_exits_until_ || exits->is_whole())) {
    publish_(exits);
    has_news_ = false;
    publish_at_ = now + kPublishInterval;
  }
  tables_->tend();
  if (tables_->is_reading()) return {now};
  if (now < publish_at_) return {publish_at_};
  return {now + (order_.table ? kFollowInterval : kMainPollInterval), tables_->descriptor()};
}

}  // namespace plantain
