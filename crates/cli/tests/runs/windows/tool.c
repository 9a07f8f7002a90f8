// The commands of the tests under Wine, which has few programs of its own.
//
//   flip        copies stdin to stdout, with every bit turned over
//   hold NAME   as the script of that name, but it is a child of its own that waits
#include <fcntl.h>
#include <io.h>
#include <process.h>
#include <stdio.h>
#include <stdlib.h>
#include <windows.h>

static const wchar_t *in_test_folder(const wchar_t *name, const wchar_t *ending) {
    static wchar_t path[4096];
    _snwprintf(path, 4095, L"Z:%ls/%ls.%ls", _wgetenv(L"LC_TEST_FOLDER"), name, ending);
    return path;
}

int wmain(int count, wchar_t **words) {
    if (count == 2 && !wcscmp(words[1], L"flip")) {
        static char bytes[1 << 16];
        _setmode(0, _O_BINARY);
        _setmode(1, _O_BINARY);
        for (int length; (length = _read(0, bytes, sizeof bytes)) > 0;) {
            for (int at = 0; at < length; at++) bytes[at] = ~bytes[at];
            if (_write(1, bytes, length) != length) return 1;
        }
    } else if (count == 3 && !wcscmp(words[1], L"hold")) {
        return _wspawnl(_P_WAIT, _wpgmptr, L"tool.exe", L"wait", words[2], NULL);
    } else if (count == 3 && !wcscmp(words[1], L"wait")) {
        FILE *tally = _wfopen(in_test_folder(words[2], L"tally"), L"ab");
        if (!tally || fputs("held\n", tally) < 0 || fclose(tally)) return 1;
        while (_waccess(in_test_folder(words[2], L"released"), 0)) Sleep(30);
    } else {
        return 2;
    }
    return 0;
}
