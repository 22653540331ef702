// Numbers and goals, as people read them.

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (number) => number.toLocaleString("en");
export const roughly = (number) => compact.format(number);
export const percent = (share) => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
// Something is never shown as nothing.
export const portion = (share) => (share > 0 && share < 0.001 ? "<0.1%" : percent(share));
export const clock = (unix_us) => new Date(unix_us / 1000).toLocaleTimeString("en-GB");

export function bytes(number) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
  const rounded = Number(number.toPrecision(3));
  const power = Math.max(units.findLastIndex((_, power) => rounded >= 1000 ** power), 0);
  return `${roughly(rounded / 1000 ** power)} ${units[power]}`;
}

export function span(us) {
  const [size, unit] = us < 1e6 ? [us / 1e3, "ms"] : [us / 1e6, "s"];
  return `${size.toFixed(size < 1 ? 2 : size < 100 ? 1 : 0)} ${unit}`;
}

export function ago(seconds) {
  const [size, unit] = seconds < 120 ? [seconds, "s"] : seconds < 7200 ? [seconds / 60, "min"] : [seconds / 3600, "h"];
  return `${Math.floor(size)} ${unit} ago`;
}

// As the command that asks for it.
export function goal(goal) {
  if (goal.autoscale) return `autoscale ${goal.autoscale.instances}`;
  return typeof goal === "string" ? goal : Object.entries(goal)[0].join(" ");
}
