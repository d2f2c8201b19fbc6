#include "daemon/shell/table_follower.hpp"

namespace plantain {
namespace {

// Changes that come meanwhile share one wake-up, and one copy of the tries' upper levels.
constexpr Duration kPublishInterval = 10ms;
constexpr Duration kPollInterval = 40ms;
// After a reload the old exits serve meanwhile, but not for long, since nothing updates them.
constexpr Duration kLongestHandOver = 10s;

}  // namespace

void TableFollower::follow(Order order) {
  new_order_.put(order);
  thread_.wake();
}

StepThread::Rest TableFollower::step() {
  if (const auto news = new_order_.take()) {
    order_ = *news;
    if (!order_.table) publish_(nullptr);
    table_.reset();
    if (order_.is_reload) old_exits_until_ = Instant::clock::now() + kLongestHandOver;
  }
  if (!order_.table) return {};
  if (!table_) table_.emplace(*order_.table, router_);
  has_news_ |= table_->update(device_->index());
  const Instant now = Instant::clock::now();
  if (has_news_ && now >= publish_at_ && (now >= old_exits_until_ || table_->exits().is_whole())) {
    publish_(std::make_shared<ExitTable>(table_->exits()));
    has_news_ = false;
    publish_at_ = now + kPublishInterval;
  }
  table_->tend();
  if (table_->copy().is_reading()) return {now};
  if (now < publish_at_) return {publish_at_};
  return {now + kPollInterval, table_->copy().descriptor()};
}

}  // namespace plantain
