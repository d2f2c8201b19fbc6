#include "core/control/topology/limit_keeper.hpp"

#include <utility>

namespace plantain {

void LimitKeeper::read(const Advert& first_part) {
  const RouterId router = first_part.key().origin;
  const auto stated = ByteReader(first_part.item(AdvertItem::kLargestPacket)).read<std::uint16_t>();
  const std::size_t limit = stated > kCustomerMtu ? std::min<std::size_t>(stated, kLargestJumbo) : 0;
  if (limit == stated_by(router)) return;
  stated_.resize(std::max<std::size_t>(stated_.size(), raw(router) + 1));
  stated_[raw(router)] = limit;
  has_news_ = true;
}

void LimitKeeper::advance() {
  if (!std::exchange(has_news_, false)) return;
  table_ = nullptr;
  if (const std::uint16_t own = stated_by(self_); own != 0)
    table_ = std::make_shared<PacketLimits>(PacketLimits{own, stated_});
}

}  // namespace plantain
