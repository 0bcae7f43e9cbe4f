#include "plot/plot.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

constexpr double kWidth = 560;
constexpr double kHeight = 320;
constexpr double kLeft = 66;
constexpr double kRight = kWidth - 16;
constexpr double kTop = 20;
constexpr double kBottom = kHeight - 42;
constexpr double kLetterWidth = 6.5;

double share_of(const Axis& axis, double value) {
  return std::clamp((value - axis.low) / (axis.high - axis.low), 0.0, 1.0);
}

std::string text(double x, double y, std::string_view anchor, std::string_view words) {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}">{}</text>)", x, y, anchor,
                     escape_markup(words));
}

std::string stroke(Plot::Point from, Plot::Point to, std::string_view style) {
  return fmt::format(R"(<path class="{}" d="M{:.1f} {:.1f}L{:.1f} {:.1f}"/>)", style, from.x, from.y, to.x,
                     to.y);
}

}  // namespace

std::string escape_markup(std::string_view text) {
  std::string safe;
  for (const char letter : text) {
    safe += std::string_view{"<>&\""}.find(letter) == text.npos ? std::string{letter}
                                                                : fmt::format("&#{};", int{letter});
  }
  return safe;
}

Axis Axis::up_to(double most, std::string title) {
  constexpr double kMostTicks = 7;
  if (most <= 0) most = 1;
  const double decade = std::pow(10, std::floor(std::log10(most / kMostTicks)));
  double step = decade;
  for (const double multiple : {2, 5, 10}) {
    if (most / step > kMostTicks) step = decade * multiple;
  }
  const auto steps = static_cast<int>(std::ceil(most / step));
  Axis axis{.title = std::move(title), .high = steps * step};
  for (int i = 0; i <= steps; ++i) axis.ticks.push_back({i * step, fmt::format("{:g}", i * step)});
  return axis;
}

Plot::Plot(Axis x, Axis y) : x_(std::move(x)), y_(std::move(y)) {}

Plot::Point Plot::place(Point point) const {
  return {std::lerp(kLeft, kRight, share_of(x_, point.x)), std::lerp(kBottom, kTop, share_of(y_, point.y))};
}

void Plot::line(const std::vector<Point>& points, std::string_view style) {
  marks_ += fmt::format(R"(<polyline class="line {}" points=")", style);
  for (const Point& point : points) marks_ += fmt::format("{:.1f},{:.1f} ", place(point).x, place(point).y);
  marks_ += R"("/>)";
}

void Plot::box(Point low, Point high, std::string_view style, std::string_view tooltip) {
  const Point a = place(low);
  const Point b = place(high);
  marks_ += fmt::format(
      R"(<rect class="{}" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"><title>{}</title></rect>)",
      style, a.x, b.y, b.x - a.x, a.y - b.y, escape_markup(tooltip));
}

void Plot::dot(Point point, std::string_view style, std::string_view tooltip) {
  marks_ +=
      fmt::format(R"(<circle class="dot {}" cx="{:.1f}" cy="{:.1f}" r="2.6"><title>{}</title></circle>)",
                  style, place(point).x, place(point).y, escape_markup(tooltip));
}

void Plot::rule(double x, std::string_view label, std::string_view style) {
  const double left = place({x, 0}).x;
  marks_ += stroke({left, kTop - 3}, {left, kBottom}, fmt::format("rule {}", style));
  const double half = kLetterWidth * static_cast<double>(label.size()) / 2;
  if (left - half < labelled_to_) return;
  marks_ += text(std::min(left, kWidth - half), kTop - 7, "middle", label);
  labelled_to_ = left + half;
}

std::string Plot::svg() const {
  std::string out = fmt::format(R"(<svg viewBox="0 0 {} {}" role="img">)", kWidth, kHeight);
  for (const Axis::Tick& tick : y_.ticks) {
    const double y = place({0, tick.at}).y;
    out += stroke({kLeft, y}, {kRight, y}, "grid") + text(kLeft - 6, y + 4, "end", tick.label);
  }
  for (const Axis::Tick& tick : x_.ticks)
    out += text(place({tick.at, 0}).x, kBottom + 16, "middle", tick.label);
  out += text((kLeft + kRight) / 2, kHeight - 6, "middle", x_.title);
  out +=
      R"svg(<g transform="rotate(-90)">)svg" + text(-(kTop + kBottom) / 2, 11, "middle", y_.title) + "</g>";
  return out + marks_ + "</svg>";
}

}  // namespace tidemesh
