// The address list and the AS table. The state holds only their names.

import {ApiError, HTTP_BAD_REQUEST} from './api.js';
import {getElement} from './dom.js';
import {FILE_IDS, getState} from './state.js';

/** @type {Map<string, File>} Every file of this tab's history, by control id and name. */
const submittedFiles = new Map();

/** @param {string} id */
function getFileControl(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @param {string} id */
function findStateFile(id) {
  return submittedFiles.get(`${id}/${getState(id)}`);
}

/** A file that a link names stays in the state until it is chosen or the search is cleared. */
export function readFileControls() {
  return Object.fromEntries(FILE_IDS.map((id) => {
    const file = getFileControl(id).files?.[0];
    if (!file) return [id, findStateFile(id) ? '' : getState(id)];
    submittedFiles.set(`${id}/${file.name}`, file);
    return [id, file.name];
  }));
}

export function fillFileControls() {
  for (const id of FILE_IDS) {
    const transfer = new DataTransfer();
    const file = findStateFile(id);
    if (file) transfer.items.add(file);
    getFileControl(id).files = transfer.files;
  }
}

/**
 * Empty only if the state names no file. Searching without a named file would give other rows.
 * @param {string} id
 */
export function getRequiredFile(id) {
  const name = getState(id);
  if (!name) return new Blob();
  const file = findStateFile(id);
  if (file) return file.size > 0 ? file : new Blob(['\n']);
  throw new ApiError(`This search needs the file ${name}. Choose it again.`, HTTP_BAD_REQUEST);
}
