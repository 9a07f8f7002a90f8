autocmd BufRead,BufNewFile *.flow setlocal filetype=flow
