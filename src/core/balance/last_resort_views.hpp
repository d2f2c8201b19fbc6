// with_last_resorts() of both views, worked out again only for one that has changed.
#pragma once

#include <utility>

#include "core/balance/last_resorts.hpp"
#include "core/paths/stretch_book.hpp"

namespace plantain {

class LastResortViews {
 public:
  // `given` holds `self`.
  const Views& of(const Views& given, RouterId self) {
    const Views before = std::exchange(given_, given);
    for (const View view : kViews) {
      if (view == kSettled && given[kSettled] == given[kLatest]) {
        views_[kSettled] = views_[kLatest];
      } else if (given[view] != before[view]) {
        views_[view] = with_last_resorts(given[view], *given[view]->shape->node_of(self));
      }
    }
    return views_;
  }

 private:
  Views given_;
  Views views_;
};

}  // namespace plantain
