ruby -W0 application.rb
