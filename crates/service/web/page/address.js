// What the page shows is all in its address, after the `#`, so that it can be shared and Back returns to it.

/** @typedef {Record<string, string | number | null | undefined>} Place Empty values are left out. */

/** @returns {Record<string, string | undefined>} */
export function here() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** @param {Place} place */
export function queryOf(place) {
  return new URLSearchParams(Object.entries(place).flatMap(([name, value]) => (value ? [[name, `${value}`]] : [])));
}

/** @param {Place} place */
export function linkTo(place) {
  return `#${queryOf(place)}`;
}

/** Changes the address without leaving the view. @param {Place} changes */
export function amend(changes) {
  history.replaceState(null, "", linkTo({ ...here(), ...changes }));
}
