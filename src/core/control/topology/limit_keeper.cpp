#include "core/control/topology/limit_keeper.hpp"

#include <utility>

#include "core/wire/features.hpp"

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

void LimitKeeper::advance(std::uint32_t features) {
  const bool are_carried = (features & kCarriesJumbos) != 0;
  has_news_ |= std::exchange(are_carried_, are_carried) != are_carried;
  if (!std::exchange(has_news_, false)) return;
  table_ = nullptr;
  if (const std::uint16_t own = stated_by(self_); own != 0)
    table_ = std::make_shared<PacketLimits>(
        PacketLimits{own, are_carried ? stated_ : std::vector<std::uint16_t>{}});
}

}  // namespace plantain
