#include "common/input/json.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

using nlohmann::json;

// The library copies and compares values by recursion.
constexpr std::size_t kMaxDepth = 100;

// The library's own builder lets the last of two keys win. Its parser callback could see that, but takes
// quadratic time on a list of objects.
class StrictBuilder : public nlohmann::detail::json_sax_dom_parser<json> {
 public:
  using json_sax_dom_parser::json_sax_dom_parser;

  bool start_object(std::size_t size) { return enter() && json_sax_dom_parser::start_object(size); }
  bool start_array(std::size_t size) { return enter() && json_sax_dom_parser::start_array(size); }
  bool end_object() { return leave() && json_sax_dom_parser::end_object(); }
  bool end_array() { return leave() && json_sax_dom_parser::end_array(); }

  bool key(std::string& key) {
    if (!open_.back().keys.insert(key).second)
      throw InputError(fmt::format("{}the key {} is given twice", place(), in_quotes(key)));
    open_.back().last_key = key;
    return json_sax_dom_parser::key(key);
  }

 private:
  struct Container {
    std::set<std::string> keys;  // None in a list.
    std::string last_key;
    std::size_t finished_children = 0;
  };

  bool enter() {
    if (open_.size() == kMaxDepth) throw InputError(fmt::format("nested more than {} deep", kMaxDepth));
    open_.emplace_back();
    return true;
  }

  bool leave() {
    open_.pop_back();
    if (!open_.empty()) ++open_.back().finished_children;
    return true;
  }

  // As "links[3]: ".
  std::string place() const {
    std::string path;
    for (const Container& outer : std::span(open_).first(open_.size() - 1)) {
      path += outer.keys.empty() ? fmt::format("[{}]", outer.finished_children)
                                 : (path.empty() ? "" : ".") + printable(outer.last_key.substr(0, 100));
    }
    return path.empty() ? "" : path + ": ";
  }

  std::vector<Container> open_;
};

template <typename Input>
json parse(Input& input, bool is_all) {
  json document;
  StrictBuilder builder(document);
  try {
    json::sax_parse(input, &builder, json::input_format_t::json, is_all);
  } catch (const json::exception& error) {
    const std::string_view message = error.what();  // "[json.exception.parse_error.101] parse error at ..."
    throw InputError(printable(message.substr(message.find(' ') + 1, 300)));
  }
  return document;
}

}  // namespace

json parse_json(std::string_view text) { return parse(text, true); }

json parse_next_json(std::istream& stream) { return parse(stream, false); }

}  // namespace plantain
