#include "core/control/prefix_job.hpp"

namespace plantain {

PrefixJob::PrefixJob(const Database& database, RouterId self) : self_(self) {
  for (const auto& [key, advert] : database.adverts()) {
    if (key.holds_links()) continue;
    adverts_.push_back(advert);
    bytes_ += advert.bytes().size();
  }
}

void PrefixJob::run() {
  std::vector<OwnedPrefix> prefixes;
  for (const Advert& advert : adverts_) {
    for (const IpPrefix& prefix : advert.content().prefixes)
      prefixes.push_back({prefix, advert.key().origin});
  }
  table_ = std::make_shared<PrefixTable>(std::move(prefixes), self_);
}

}  // namespace plantain
