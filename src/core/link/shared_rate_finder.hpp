// A link has one rate, so all its workers feed one finder.
#pragma once

#include "core/link/rate_finder.hpp"
#include "core/link/shared_part.hpp"

namespace plantain {

using SharedRateFinder = SharedPart<RateFinder, &LinkSession::Shared::finder>;

}  // namespace plantain
