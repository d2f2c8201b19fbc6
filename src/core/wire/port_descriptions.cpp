#include "core/wire/port_descriptions.hpp"

namespace plantain {

AdvertItem encode_description(PortNumber port, std::string_view text) {
  std::size_t size = std::min(text.size(), kMostDescriptionBytes);
  while (size > 0 && size < text.size() && (text[size] & 0xC0) == 0x80) --size;
  return {kDescriptionItem, port, {text.begin(), text.begin() + size}};
}

void decode_descriptions(const Advert& part, PortDescriptions& descriptions) {
  if (part.item(kDescriptionItem).empty()) return;
  for (const AdvertItem& item : part.content().items) {
    if (item.type == kDescriptionItem)
      descriptions[{part.key().origin, item.port}].assign(item.value.begin(), item.value.end());
  }
}

}  // namespace plantain
